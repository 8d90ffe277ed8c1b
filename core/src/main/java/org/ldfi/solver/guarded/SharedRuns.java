package org.ldfi.solver.guarded;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.ContractViolationException;
import org.ldfi.lineage.graph.Derivation;
import org.ldfi.lineage.graph.RootSuffix;
import org.ldfi.lineage.graph.proto.IncompleteRun;
import org.ldfi.model.Request;

/**
 * The incomplete runs that stand for each request class with the same inputs of their {@link RootSuffix}. A run does so only after its audit: a
 * run of the same set for another of those requests, with the same suffix. Each method acts on the workspace's injected faults.
 */
final class SharedRuns {
    /** The classes that are tried as the audit of one run. If none fits, the next round's witness is the audit. */
    private static final int MAX_AUDIT_TRIES = 64;

    /** The runs of {@code faults} that one run is expected to stand for. */
    record Key(IntSet faults, long inputHash) {}

    /** A run, and the classes that it stands for. They are none before its audit. */
    record SharedRun(IncompleteRun run, RootSuffix suffix, long inputHash, BitSet classes) {}

    private final Workspace workspace;
    private final Map<IntSet, List<SharedRun>> runsByFaults = new LinkedHashMap<>();

    /** The sets with a run that has no suffix, and the suffix of the last run that has reached each hypothesis. They affect only time. */
    private final Set<IntSet> unsharedSets = new HashSet<>();

    private final Long2ObjectMap<RootSuffix> suffixesByHypothesis = new Long2ObjectOpenHashMap<>();

    SharedRuns(Workspace workspace) {
        this.workspace = workspace;
    }

    /**
     * @param areLostSpansDerived whether {@code derived} holds each attempt of {@code run} that lost spans
     * @throws ContractViolationException if an earlier run with the same inputs has another suffix
     */
    void addRun(IncompleteRun run, Derivation derived, boolean areLostSpansDerived) {
        if (workspace.domain.classes().size() == 1) {
            return;
        }
        IntSet faults = new IntOpenHashSet(workspace.scenario.getInjectedFaults());
        Request request = workspace.options.requests().get(run.getRequestIndex());
        for (SharedRun earlier : runsByFaults.getOrDefault(faults, List.of())) {
            // A run without an answer of the target has no spans to compare.
            if (run.hasLostSpans() && hasEqualInputs(earlier, derived, request)) {
                auditRun(earlier, run);
                return;
            }
        }
        Optional<RootSuffix> suffix = run.getLostSpans().hasSuffix()
                        && (areLostSpansDerived
                                || !run.getLostSpans().getSuffix().getHasLostSpans())
                ? RootSuffix.decodeSuffix(run.getLostSpans().getSuffix(), derived)
                : Optional.empty();
        OptionalLong inputHash =
                suffix.isEmpty() ? OptionalLong.empty() : suffix.get().hashInputs(derived, request);
        if (inputHash.isEmpty()) {
            unsharedSets.add(faults);
            return;
        }
        runsByFaults
                .computeIfAbsent(faults, absent -> new ArrayList<>())
                .add(new SharedRun(run, suffix.orElseThrow(), inputHash.getAsLong(), new BitSet()));
        derived.listHypotheses()
                .forEach(hypothesis -> suffixesByHypothesis.put(hypothesis.key(), suffix.orElseThrow()));
    }

    private void auditRun(SharedRun shared, IncompleteRun audit) {
        if (!audit.getLostSpans().getSuffix().equals(shared.run().getLostSpans().getSuffix())) {
            throw new ContractViolationException(
                    "[" + String.join(" ", audit.getFaultsList())
                            + "] lost spans for two requests and failed differently, although its last stages read the same inputs");
        }
        if (shared.classes().isEmpty()) {
            shared.classes().or(workspace.cache.getSharedClasses(shared.run(), () -> listClasses(shared)));
        }
    }

    private BitSet listClasses(SharedRun shared) {
        BitSet classes = new BitSet();
        for (int classIndex = 0; classIndex < workspace.domain.classes().size(); classIndex++) {
            classes.set(classIndex, hasEqualInputs(shared, workspace.deriveRun(classIndex), getRequest(classIndex)));
        }
        return classes;
    }

    private static boolean hasEqualInputs(SharedRun shared, Derivation derived, Request request) {
        return shared.suffix().hashInputs(derived, request).equals(OptionalLong.of(shared.inputHash()));
    }

    Map<IntSet, List<SharedRun>> getRuns() {
        return runsByFaults;
    }

    /** Returns the first run of {@code faults} that stands for {@code classIndex}. */
    Optional<IncompleteRun> findRun(int classIndex, IntList faults) {
        return runsByFaults.isEmpty()
                ? Optional.empty()
                : runsByFaults.getOrDefault(new IntOpenHashSet(faults), List.of()).stream()
                        .filter(shared -> shared.classes().get(classIndex))
                        .findFirst()
                        .map(SharedRun::run);
    }

    /** Returns null unless a run of the injected faults for {@code classIndex} will probably stand for other classes. */
    @Nullable
    Key predictKey(int classIndex) {
        if (suffixesByHypothesis.isEmpty()) {
            return null;
        }
        IntSet faults = new IntOpenHashSet(workspace.scenario.getInjectedFaults());
        Derivation derived = workspace.deriveRun(classIndex);
        List<SharedRun> runs = runsByFaults.get(faults);
        RootSuffix suffix = runs != null
                ? runs.get(runs.size() - 1).suffix()
                : derived.listHypotheses().stream()
                        .map(hypothesis -> suffixesByHypothesis.get(hypothesis.key()))
                        .filter(Objects::nonNull)
                        .findFirst()
                        .orElse(null);
        OptionalLong inputHash = suffix == null || unsharedSets.contains(faults)
                ? OptionalLong.empty()
                : suffix.hashInputs(derived, getRequest(classIndex));
        return inputHash.isPresent() ? new Key(faults, inputHash.getAsLong()) : null;
    }

    /** Returns the request of a random other class that a run for {@code classIndex} will probably stand for, if there is one. */
    IntList chooseAuditRequests(int classIndex, SplittableRandom random) {
        Key key = predictKey(classIndex);
        return key == null
                ? IntList.of()
                : IntArrayList.toList(random.ints(
                                MAX_AUDIT_TRIES, 0, workspace.domain.classes().size())
                        .filter(other -> other != classIndex && key.equals(predictKey(other)))
                        .limit(1)
                        .map(workspace::getRequestIndex));
    }

    private Request getRequest(int classIndex) {
        return workspace.options.requests().get(workspace.getRequestIndex(classIndex));
    }
}
