package org.ldfi.solver.guarded;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.ldfi.lineage.graph.Action;
import org.ldfi.lineage.graph.Child;
import org.ldfi.lineage.graph.Derivation;
import org.ldfi.lineage.graph.FactSource;
import org.ldfi.lineage.graph.FragmentStore;
import org.ldfi.lineage.graph.Lineage;
import org.ldfi.lineage.graph.LineageGraph;
import org.ldfi.lineage.graph.State;
import org.ldfi.lineage.graph.proto.IncompleteRun;
import org.ldfi.lineage.graph.proto.LineageDelta;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultSet;
import org.ldfi.solver.RequestGroups;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.SearchVersion;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.diagram.FailingSetDiagram;

/** Answers questions about the stored lineage of a finished campaign. */
public final class LineageInspector {
    /** A few seconds. */
    private static final long MAX_FORMULA_WORK = 20_000_000;

    private final SearchOptions options;
    private final Lineage lineage;
    private final Long2IntOpenHashMap originsByState = new Long2IntOpenHashMap();
    private final IntList incompleteRunIndexes = new IntArrayList();
    private boolean hasCurrentVersion;

    /** @param deltas the strategy's deltas, without their envelopes */
    public LineageInspector(SearchOptions options, List<ByteString> deltas) {
        this.options = options;
        lineage = GuardedWorker.createLineage(options);
        for (ByteString bytes : deltas) {
            LineageDelta delta = SolverCodec.parseMessage(LineageDelta.parser(), bytes);
            if (!delta.hasProbe()) {
                lineage.mergeDelta(delta);
            }
            delta.getIncompleteRunsList().stream()
                    .filter(run -> run.getFaultsCount() <= options.maxFaults())
                    .forEach(run -> incompleteRunIndexes.add(run.getCountedIndex()));
            hasCurrentVersion |= delta.getSearchVersion() == SearchVersion.CURRENT;
            delta.getFragmentsList().forEach(fragment -> FragmentStore.collectOrigins(fragment, originsByState));
        }
    }

    /**
     * Returns the {@link SearchOptions#warmLineage} of a later campaign, or nothing if the target reports no digests, or
     * another version of ldfi has run this campaign.
     *
     * @param countedGuessFinder maps the index of a counted experiment to its index in that campaign's warm start, or -1
     * @param inheritedGuessFinder does so for an index in this campaign's warm start
     */
    public Optional<ByteString> exportLineage(
            IntUnaryOperator countedGuessFinder, IntUnaryOperator inheritedGuessFinder) {
        return lineage.exportFacts(source -> {
                    if (source.stateKey() != FactSource.REUSED) {
                        return countedGuessFinder.applyAsInt(originsByState.get(source.stateKey()));
                    }
                    return source.guessIndex() < 0 ? -1 : inheritedGuessFinder.applyAsInt(source.guessIndex());
                })
                .filter(facts -> hasCurrentVersion)
                .map(facts -> facts.toBuilder()
                        .addAllIncompleteGuessIndexes(IntArrayList.toList(incompleteRunIndexes
                                .intStream()
                                .map(countedGuessFinder)
                                .filter(index -> index >= 0)))
                        .build()
                        .toByteString());
    }

    /**
     * Requires that the campaign is complete up to {@code size}. The lineage gives a clause for about each failing set, so a large
     * answer is encoded from the diagram that {@code failingSets} supplies. The sets of that diagram and
     * the solutions have the given faults, which {@code size} does not count.
     */
    public Formula buildFormula(long seed, int requestIndex, int size, Supplier<FailingSetDiagram> failingSets) {
        return buildFormula(seed, requestIndex, size, failingSets, MAX_FORMULA_WORK);
    }

    Formula buildFormula(
            long seed, int requestIndex, int size, Supplier<FailingSetDiagram> failingSets, long workLimit) {
        Workspace workspace = createWorkspace(seed, requestIndex);
        List<Fault> given = FaultSet.parse(options.filter().given()).faults();
        return FormulaGoal.buildFormula(workspace, workspace.findClass(requestIndex), size, workLimit)
                .map(formula -> formula.withGivenFaults(given))
                .orElseGet(() -> {
                    FailingSetDiagram sets = failingSets
                            .get()
                            .filterLabels(label -> label.matchesRequest(seed, requestIndex))
                            .withoutRequests();
                    return new Formula(
                                    sets.getFaults(), sets.getFaults().size() + sets.getNodeCount(), sets.toClauses())
                            .limitFaults(
                                    size + given.size(),
                                    options.maxCrashes()
                                            + (int) given.stream()
                                                    .filter(fault ->
                                                            fault.kind().isCrash())
                                                    .count());
                });
    }

    public Explanation explainFaults(long seed, int requestIndex, FaultSet faults) {
        Workspace workspace = createWorkspace(seed, requestIndex);
        int classIndex = workspace.findClass(requestIndex);
        LongSet listedStates = new LongOpenHashSet();
        collectAlternatives(workspace.graph, workspace.deriveRun(classIndex), "", "", listedStates, new ArrayList<>());
        workspace.scenario.replaceInjected(workspace.sites.toNumbers(faults));
        Derivation run = workspace.deriveRun(classIndex);
        if (run.undetermined) {
            return new Explanation(
                    null,
                    List.of(),
                    workspace
                            .incompleteRuns
                            .findSharedRun(classIndex, workspace.scenario.getInjectedFaults())
                            .map(IncompleteRun::getCountedIndex)
                            .orElse(-1));
        }
        List<Explanation.Alternative> alternatives = new ArrayList<>();
        collectAlternatives(workspace.graph, run, "", "", listedStates, alternatives);
        return new Explanation(workspace.graph.getResults().getName(run.result), alternatives, -1);
    }

    private Workspace createWorkspace(long seed, int requestIndex) {
        Lineage.Domain domain = lineage.listDomains().stream()
                .filter(each ->
                        each.seed() == seed && each.classes().stream().anyMatch(members -> members.get(requestIndex)))
                .findFirst()
                .orElseThrow();
        // A branch on an instance's mid-run crash has no clause, because the mid-run crash is not one fault.
        return new Workspace(
                options,
                new RequestGroups(options),
                domain,
                new GraphCache(options.maxFaults(), new WarmScripts(List.of())),
                !options.filter().hasMidRunCrash());
    }

    private void collectAlternatives(
            LineageGraph graph,
            Derivation run,
            String path,
            String names,
            LongSet listed,
            List<Explanation.Alternative> out) {
        String span = (path + names).strip();
        Map<State, List<String>> resultsByState = new LinkedHashMap<>();
        for (Derivation.Step step : run.steps) {
            if (step.state() != null && step.run().result != Derivation.UNKNOWN) {
                resultsByState
                        .computeIfAbsent(step.state(), state -> new ArrayList<>())
                        .add(step.child().spec.name() + " = "
                                + graph.getResults().getName(step.run().result));
            }
        }
        if (run.finalState != null) {
            resultsByState.putIfAbsent(run.finalState, List.of());
        }
        String condition = "";
        for (Map.Entry<State, List<String>> entry : resultsByState.entrySet()) {
            State state = entry.getKey();
            if (listed.add(state.key)) {
                out.add(new Explanation.Alternative(
                        span,
                        condition,
                        describeAction(state),
                        originsByState.getOrDefault(state.getObservedKey(), -1)));
            }
            condition = String.join(", ", entry.getValue());
        }
        for (Derivation.Step step : run.steps) {
            String name = step.child().spec.name();
            if (step.child() instanceof Child.Rpc) {
                collectAlternatives(graph, step.run(), path.isEmpty() ? name : path + "/" + name, "", listed, out);
            } else {
                collectAlternatives(
                        graph, step.run(), path, step.state() == null ? names : names + " " + name, listed, out);
            }
        }
    }

    private static String describeAction(State state) {
        return state.action instanceof Action.End end
                ? "returns " + end.result()
                : Arrays.stream(state.children)
                        .map(child -> child.spec.name())
                        .collect(Collectors.joining(", ", "starts ", ""));
    }
}
