package org.ldfi.lineage.graph;

import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.FailurePath;
import org.ldfi.lineage.StubbedTraces;
import org.ldfi.lineage.graph.proto.ExportMessage;
import org.ldfi.lineage.graph.proto.Fragment;
import org.ldfi.lineage.graph.proto.IncompleteRun;
import org.ldfi.lineage.graph.proto.LineageDelta;
import org.ldfi.lineage.graph.proto.Observation;
import org.ldfi.lineage.graph.proto.ReusableLineage;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultFilter;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Invocation;
import org.ldfi.model.Probe;
import org.ldfi.model.Request;
import org.ldfi.model.Results;
import org.ldfi.model.RulePromises;
import org.ldfi.model.Span;
import org.ldfi.model.SpanExports;
import org.ldfi.model.SpanKind;
import org.ldfi.model.TraceNode;

/** A worker's copy of a campaign's lineage. Any number of threads may read it while none merges a delta. */
public final class Lineage {
    /**
     * One graph with the requests that it describes.
     *
     * @param index the index in {@link #listDomains}
     * @param classes sets of indexes of equivalent requests
     */
    public record Domain(
            int index,
            long seed,
            LineageGraph graph,
            List<BitSet> classes,
            List<IncompleteRun> incompleteRuns,
            long graphKey,
            LongSet probedKeys,
            SpanExports exports) {
        /** Returns the key under which a probe for a hypothesis of this domain is recorded. */
        public long getProbedKey(long hypothesisKey) {
            return Keys.combine(graphKey, hypothesisKey);
        }

        public boolean isProbed(long hypothesisKey) {
            return probedKeys.contains(getProbedKey(hypothesisKey));
        }
    }

    private final List<Long> seeds;
    private final List<Request> requests;
    private final FaultFilter filter;
    private final RequestPartition partition;
    private final Long2ObjectMap<LineageGraph> graphs = new Long2ObjectOpenHashMap<>();
    private final LineageGraph emptyGraph;
    private final LongSet probedKeys = new LongOpenHashSet();
    private final List<IncompleteRun> incompleteRuns = new ArrayList<>();
    private SharedRules sharedRules = new SharedRules(RulePromises.NONE, Map.of());
    private SpanExports exports = SpanExports.NONE;
    private int version;
    private boolean lacksDigests;

    public Lineage(List<Long> seeds, List<Request> requests, List<String> classBy, FaultFilter filter) {
        this.seeds = seeds;
        this.requests = requests;
        this.filter = filter;
        partition = new RequestPartition(requests, classBy);
        emptyGraph = new LineageGraph(filter.kinds());
        emptyGraph.mergeFragment(Fragment.getDefaultInstance());
    }

    public void mergeDelta(LineageDelta delta) {
        if (delta.hasFailingSets()) {
            return;
        }
        partition.addTests(delta.getAttributesTraced(), delta.getAttributeTestsList());
        exports = new SpanExports(delta.getExportsList().stream()
                .collect(Collectors.toMap(ExportMessage::getStep, ExportMessage::getServicesList)));
        if (graphs.isEmpty()) {
            sharedRules =
                    new SharedRules(RulePromises.parseNames(delta.getRulePromisesList()), delta.getServiceDigestsMap());
            sharedRules.importFacts(delta.getReused());
        }
        version++;
        lacksDigests = delta.getLacksDigests();
        delta.getFragmentsList().forEach(fragment -> graphs.computeIfAbsent(fragment.getGraphKey(), this::createGraph));
        graphs.values().forEach(graph -> graph.lineageVersion = version);
        delta.getFragmentsList()
                .forEach(fragment -> graphs.get(fragment.getGraphKey()).addFragment(fragment));
        if (delta.getFragmentsCount() > 0) {
            linkAlternatives();
        }
        if (!sharedRules.isActive()) {
            delta.getFragmentsList()
                    .forEach(fragment -> graphs.get(fragment.getGraphKey()).finishRevision());
        } else if (delta.getFragmentsCount() > 0) {
            graphs.values().forEach(LineageGraph::finishRevision);
        }
        incompleteRuns.addAll(delta.getIncompleteRunsList());
        probedKeys.addAll(delta.getProbedKeysList());
    }

    /** Returns the number of merged deltas, without those of failing sets. */
    public int getVersion() {
        return version;
    }

    /** What one graph links may let another copy a state, and so link more. */
    private void linkAlternatives() {
        boolean hasLinked = sharedRules.isActive();
        while (hasLinked) {
            hasLinked = false;
            for (LineageGraph graph : graphs.values()) {
                hasLinked |= graph.linkAlternatives();
            }
        }
    }

    private LineageGraph createGraph(long graphKey) {
        // A graph of untraced requests holds one seed and one class, and shares with no other.
        return new LineageGraph(filter, graphKey, partition.isAttributesTraced() ? 0 : graphKey, sharedRules);
    }

    /**
     * Returns the facts that a later campaign may reuse, or nothing if a run has reported no digests.
     *
     * @param guessFinder returns the index of an experiment that shows a fact in that campaign's warm start, or -1
     */
    public Optional<ReusableLineage> exportFacts(ToIntFunction<FactSource> guessFinder) {
        return lacksDigests || sharedRules.serviceDigests.isEmpty()
                ? Optional.empty()
                : Optional.of(sharedRules
                        .exportFacts(guessFinder)
                        .setAttributesTraced(partition.isAttributesTraced())
                        .addAllAttributeTests(partition.getTests().stream()
                                .map(ActionCodec::encodeTest)
                                .toList())
                        .build());
    }

    /** Returns domains that together hold each seed and request class once, in the same order in every process. */
    public List<Domain> listDomains() {
        List<Domain> domains = new ArrayList<>();
        List<List<BitSet>> groups = partition.isAttributesTraced()
                ? List.of(partition.getClasses())
                : partition.getClasses().stream().map(List::of).toList();
        for (long seed : seeds) {
            for (List<BitSet> classes : groups) {
                Request request = requests.get(classes.get(0).nextSetBit(0));
                long key = partition.getGraphKey(seed, request, partition.isAttributesTraced());
                List<IncompleteRun> runs = incompleteRuns.stream()
                        .filter(run -> run.getSeed() == seed
                                && classes.stream().anyMatch(members -> members.get(run.getRequestIndex())))
                        .toList();
                domains.add(new Domain(
                        domains.size(),
                        seed,
                        graphs.getOrDefault(key, emptyGraph),
                        classes,
                        runs,
                        key,
                        probedKeys,
                        exports));
            }
        }
        return domains;
    }

    /** Reduces evidence to what is new. Incomplete evidence, which has no {@code root}, only splits request classes. */
    public Observation reduceEvidence(Experiment experiment, Evidence evidence, @Nullable TraceNode root) {
        Observation.Builder observation = Observation.newBuilder()
                .setStructured(evidence.structured())
                .setAttributesTraced(evidence.attributesTraced())
                .setIsMesh(evidence.promises().exports() != null)
                .setLacksDigests(evidence.promises().exports() == null
                        && evidence.promises().serviceDigests().isEmpty())
                .addAllRulePromises(evidence.promises().rules().listNames());
        if (!evidence.promises().serviceDigests().equals(sharedRules.serviceDigests)) {
            observation.putAllServiceDigests(new TreeMap<>(evidence.promises().serviceDigests()));
        }
        addNewTests(List.of(evidence), observation);
        new TreeMap<>(Objects.requireNonNullElse(evidence.promises().exports(), SpanExports.NONE)
                        .servicesByStep())
                .forEach((step, services) ->
                        observation.addExportsBuilder().setStep(step).addAllServices(services));

        if (root == null) {
            LossLocator.locateLoss(filter.addGivenFaults(experiment), evidence).ifPresent(observation::setLostSpans);
        } else if (evidence.structured()) {
            long key = partition.getGraphKey(experiment.seed(), experiment.request(), evidence.attributesTraced());
            try {
                TraceNode trace = BulkheadSpans.rewriteTrace(evidence, root, false);
                TraceReducer reducer = new TraceReducer(
                        graphs.getOrDefault(key, emptyGraph),
                        SemanticsCheck.checkTrace(filter.addGivenFaults(experiment), trace, false));
                reducer.addTrace(trace, RuleScope.ROOT);
                observation.setFragment(reducer.buildFragment().setGraphKey(key));
            } catch (ContractViolationException exception) {
                observation.setContractViolation(String.valueOf(exception.getMessage()));
            }
        }
        return observation.build();
    }

    /**
     * Reduces the traces of a probe, whose requests must share one graph. An incomplete trace teaches nothing.
     *
     * @param depths for each invocation, the number of attempts that enclose its handler
     */
    public Observation reduceProbe(Probe probe, List<Evidence> traces, IntList depths) {
        boolean isTraced = partition.isAttributesTraced();
        Observation.Builder observation =
                Observation.newBuilder().setStructured(true).setAttributesTraced(isTraced);
        addNewTests(traces, observation);
        List<Invocation> invocations = probe.listInvocations();
        long key = partition.getGraphKey(probe.seed(), invocations.get(0).request(), isTraced);
        TraceReducer reducer = new TraceReducer(graphs.getOrDefault(key, emptyGraph), Set.of());
        try {
            for (int index = 0; index < invocations.size(); index++) {

                Invocation.Callee callee = invocations.get(index).callee();
                Experiment experiment =
                        new Experiment(probe.seed(), invocations.get(index).request(), FaultSet.EMPTY);
                TraceNode root = StubbedTraces.linkSpans(experiment, traces.get(index));
                if (root != null
                        && (callee != null
                                || (isOutcomeConsistent(traces.get(index), root)
                                        && !mayHideLostSpans(traces.get(index), root)))) {
                    TraceNode trace = BulkheadSpans.rewriteTrace(traces.get(index), root, true);
                    SemanticsCheck.checkTrace(experiment, trace, true);
                    reducer.addTrace(
                            trace,
                            callee == null
                                    ? RuleScope.ROOT
                                    : RuleScope.createHandlerScope(
                                            Keys.hashText(callee.input()), callee.instance(), depths.getInt(index)));
                }
            }
            observation.setFragment(reducer.buildFragment().setGraphKey(key));
        } catch (ContractViolationException exception) {
            observation.setContractViolation(String.valueOf(exception.getMessage()));
        }
        return observation.build();
    }

    /** A run that has lost its outcome still teaches its spans, if they show that it fails. */
    private static boolean isOutcomeConsistent(Evidence evidence, TraceNode root) {
        return Boolean.TRUE.equals(evidence.passed()) == root.getResult().equals(Results.PASS);
    }

    /**
     * Returns whether a probe of the client fails in a later stage, which may be an export of unknown spans. A stub has no spans to lose, so only a
     * whole run shows the cause of such a failure.
     */
    private static boolean mayHideLostSpans(Evidence evidence, TraceNode root) {
        List<TraceNode> children = root.getChildren();
        return evidence.promises().exports() == null
                && !root.getResult().equals(Results.PASS)
                && children.stream()
                        .anyMatch(child -> child.getStage() > children.get(0).getStage()
                                && FailurePath.isFailure(child.getResult()));
    }

    private void addNewTests(List<Evidence> traces, Observation.Builder observation) {
        Set<SpanKind.AttributeTest> newTests = new HashSet<>();
        for (Evidence evidence : traces) {
            for (Span span : evidence.spans()) {
                if (span.kind() instanceof SpanKind.AttributeTest test
                        && !partition.hasTest(test)
                        && newTests.add(test)) {
                    observation.addAttributeTests(ActionCodec.encodeTest(test));
                }
            }
        }
    }
}
