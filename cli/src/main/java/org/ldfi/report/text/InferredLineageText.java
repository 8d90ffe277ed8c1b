package org.ldfi.report.text;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.ldfi.lineage.SpanNames;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultKind;
import org.ldfi.model.FaultSet;
import org.ldfi.model.InputException;
import org.ldfi.model.NearestName;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.CampaignResult;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.SearchWorker;
import org.ldfi.solver.inferred.proto.Summary;

/** Describes the lineage that a campaign inferred under one seed. {@code summary} is empty if it inferred none. */
public record InferredLineageText(CampaignDirectory directory, Summary summary) {
    private static final String CLIENT_LABEL = "the client";

    public static InferredLineageText read(CampaignDirectory directory, long seed) {
        Summary summary =
                SearchWorker.listSummaries(directory.readManifest().options(), directory.readLineageDeltas()).stream()
                        .filter(each -> each.getSeed() == seed)
                        .findFirst()
                        .orElse(Summary.getDefaultInstance());
        return new InferredLineageText(directory, summary);
    }

    /** Returns whether the campaign's complete answer from inferred lineage includes {@code faults}. */
    public boolean coversFaults(FaultSet faults) {
        SearchOptions options = directory.readManifest().options();
        Integer size = directory.readResult().completeUpTo();
        return summary.getHandlersCount() > 0
                && size != null
                && faults.size() <= size
                && faults.countCrashes() <= options.maxCrashes()
                && faults.faults().stream().allMatch(options.filter().toPredicate());
    }

    public List<String> describeService(String service) {
        if (summary.getHandlersCount() == 0) {
            throw new InputException(
                    directory.getPath() + ": --service needs a campaign that finished with inferred lineage");
        }
        String label = service.equals("client") ? CLIENT_LABEL : service;
        List<String> lines = describeHandlers(handler -> handler.getLabel().equals(label));
        if (lines.isEmpty()) {
            List<String> labels = summary.getHandlersList().stream()
                    .map(Summary.Handler::getLabel)
                    .distinct()
                    .toList();
            throw new InputException(
                    "no run reached the service '" + service + "'" + NearestName.formatHint(service, labels));
        }
        return lines;
    }

    /** Returns the description of each service under the campaign's first seed, or nothing if it inferred no lineage. */
    public static SortedMap<String, List<String>> describeServices(CampaignDirectory directory) {
        SortedMap<String, List<String>> descriptions = new TreeMap<>();
        CampaignResult.Scope scope = directory.readResult().scope();
        if (scope.search().equals("inferred")) {
            InferredLineageText text = read(directory, scope.seeds().get(0));
            text.summary
                    .getHandlersList()
                    .forEach(handler -> descriptions.computeIfAbsent(handler.getLabel(), text::describeService));
        }
        return descriptions;
    }

    /** Describes the handlers that make the attempts which {@code faults} act on. */
    public List<String> describeFaults(FaultSet faults) {
        return describeHandlers(handler -> faults.faults().stream().anyMatch(fault -> makesAttempt(handler, fault)));
    }

    private boolean makesAttempt(Summary.Handler handler, Fault fault) {
        List<String> callPaths;
        if (fault.kind() == FaultKind.CRASH
                || fault.kind() == FaultKind.OUTAGE
                || fault.kind() == FaultKind.PARTITION) {
            String target = fault.subject().substring(fault.subject().indexOf(FaultKind.LINK_SEPARATOR) + 1);
            String service = fault.kind() == FaultKind.CRASH ? SpanNames.getServiceName(target) : target;
            callPaths = summary.getHandlersList().stream()
                    .filter(callee -> callee.getLabel().equals(service))
                    .flatMap(callee -> callee.getCallPathsList().stream())
                    .toList();
        } else {
            callPaths = List.of(fault.subject().replaceAll("@[0-9]+(/|$)", "$1"));
        }
        return callPaths.stream().map(this::findCallerPath).anyMatch(handler.getCallPathsList()::contains);
    }

    /** A call's name may hold a slash, so the caller is the handler with the longest prefix of {@code callPath}. */
    private String findCallerPath(String callPath) {
        String prefix = callPath.substring(0, Math.max(0, callPath.lastIndexOf('/')));
        boolean isHandler = summary.getHandlersList().stream()
                .anyMatch(handler -> handler.getCallPathsList().contains(prefix));
        return prefix.isEmpty() || isHandler ? prefix : findCallerPath(prefix);
    }

    /** Inputs under which a handler behaves alike share one description. */
    private List<String> describeHandlers(Predicate<Summary.Handler> isSelected) {
        Map<List<Object>, List<Summary.Handler>> groups = new LinkedHashMap<>();
        summary.getHandlersList().stream()
                .filter(isSelected)
                .forEach(handler -> groups.computeIfAbsent(
                                List.of(handler.getLabel(), handler.getFactsList(), handler.getProblem()),
                                key -> new ArrayList<>())
                        .add(handler));
        List<String> lines = new ArrayList<>();
        for (List<Summary.Handler> handlers : groups.values()) {
            Summary.Handler first = handlers.get(0);
            lines.add(first.getLabel()
                    + (first.getLabel().equals(CLIENT_LABEL) ? "" : ", for the request " + first.getInput())
                    + (handlers.size() > 1 ? " (and alike for " + (handlers.size() - 1) + " more)" : "") + ":");
            first.getFactsList().forEach(fact -> lines.add("  " + fact));
            lines.add(
                    first.getProblem().isEmpty()
                            ? describeCoverage(first)
                            : "  Not trusted: " + first.getProblem() + ".");
        }
        summary.getSharedStateList().stream()
                .filter(state ->
                        lines.stream().anyMatch(line -> line.contains(state.substring(0, state.indexOf("' is") + 1))))
                .toList()
                .forEach(state -> lines.add("The counter " + state + "."));
        return lines;
    }

    private static String describeCoverage(Summary.Handler handler) {
        return String.format(
                Locale.ROOT,
                "  Tested on %,d of the %,d combinations of results that faults can cause, in probes %d to %d.",
                handler.getTestedCombinationCount(),
                handler.getCombinationCount(),
                handler.getFirstProbeId(),
                handler.getLastProbeId());
    }
}
