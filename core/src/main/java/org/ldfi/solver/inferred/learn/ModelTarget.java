package org.ldfi.solver.inferred.learn;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Invocation;
import org.ldfi.model.Probe;
import org.ldfi.model.Request;
import org.ldfi.model.Target;
import org.ldfi.solver.inferred.learn.RequestClasses.RequestClass;
import org.ldfi.solver.inferred.model.Execution;
import org.ldfi.solver.inferred.model.Script;
import org.ldfi.solver.inferred.model.Simulation;
import org.ldfi.solver.inferred.model.Site;
import org.ldfi.solver.inferred.model.SiteDigests;
import org.ldfi.solver.inferred.model.StructuredTrace;

/**
 * The learned model as a target with structured evidence. It has one request for all the classes of requests under which every
 * handler behaves alike. Any number of threads may share it while the learner does not advance.
 */
public final class ModelTarget implements Target {
    private static final String REQUEST_KEY = "class";

    private final SiteDigests digests;
    private final List<RequestClass> classes;
    private final Map<String, Site> sitesByInput = new HashMap<>();

    ModelTarget(List<RequestClass> requestClasses, SiteDigests digests) {

        this.digests = digests;
        Map<Long, RequestClass> merged = new LinkedHashMap<>();
        for (RequestClass each : requestClasses) {
            merged.computeIfAbsent(
                            digests.getDigest(each.client()), key -> new RequestClass(each.client(), new BitSet()))
                    .groups()
                    .or(each.groups());
        }
        classes = new ArrayList<>(merged.values());
        classes.forEach(each -> indexSites(each.client()));
    }

    private void indexSites(Site site) {
        if (sitesByInput.putIfAbsent(StructuredTrace.formatDigest(digests.getDigest(site)), site) == null) {
            site.getModel()
                    .getSteps()
                    .forEach(step -> site.listChildren(step.callName()).forEach(this::indexSites));
        }
    }

    /** Returns the model's request number {@code index}. */
    public static Request createRequest(int index) {
        return new Request(Map.of(REQUEST_KEY, Integer.toString(index)));
    }

    int getRequestCount() {
        return classes.size();
    }

    /** Returns the groups of the campaign's requests that the model's request {@code index} stands for. */
    BitSet getGroups(int index) {
        return classes.get(index).groups();
    }

    Script createRun(int index, FaultSet faults) {
        Site client = classes.get(index).client();
        return Script.ofWholeRun(client, client.getRequest(), faults);
    }

    @Override
    public Evidence run(Experiment experiment) {
        return StructuredTrace.createEvidence(
                Simulation.predictScript(createRun(parseIndex(experiment.request()), experiment.faults())), digests);
    }

    @Override
    public boolean offersProbes() {
        return true;
    }

    /** Runs a probe of the guarded search. */
    @Override
    public Optional<List<Evidence>> runProbe(Probe probe) {
        return Optional.of(probe.sessions().stream().map(this::runSession).toList());
    }

    private Evidence runSession(Probe.Session session) {
        Invocation invocation = session.invocation();
        Invocation.Callee callee = invocation.callee();
        Site site = callee == null
                ? classes.get(parseIndex(invocation.request())).client()
                : Objects.requireNonNull(sitesByInput.get(callee.input()));
        Set<String> trueTests = Objects.requireNonNull(session.trueTests()).stream()
                .map(path -> path.substring(path.lastIndexOf('/') + 1))
                .collect(Collectors.toSet());
        Execution execution = Simulation.predictInvocation(
                site, invocation, name -> trueTests.contains(StructuredTrace.formatSpanName(name)));
        return callee == null
                ? StructuredTrace.createEvidence(execution, digests)
                : StructuredTrace.createHandlerEvidence(execution, digests);
    }

    private static int parseIndex(Request request) {
        return Integer.parseInt(Objects.requireNonNull(request.attributes().get(REQUEST_KEY)));
    }
}
