package org.ldfi.solver.guarded.family;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.Action;
import org.ldfi.lineage.graph.Bits;
import org.ldfi.lineage.graph.Child;
import org.ldfi.lineage.graph.Counter;
import org.ldfi.lineage.graph.Derivation;
import org.ldfi.lineage.graph.Keys;
import org.ldfi.lineage.graph.RaceTally;
import org.ldfi.lineage.graph.ResultTable;
import org.ldfi.lineage.graph.Rule;
import org.ldfi.lineage.graph.State;
import org.ldfi.lineage.graph.WorkMeter;
import org.ldfi.solver.guarded.family.Runs.Operator;
import org.ldfi.solver.guarded.family.Runs.Pair;
import org.ldfi.solver.guarded.family.Runs.Span;

/**
 * Computes {@link Runs} that cover the derivations of all sets and classes of a {@link Family}, given the results that each
 * counter test can have. A candidate may be injected in one attempt and not in another. A rule is evaluated again only if
 * something in it or below it has changed. One thread uses it.
 */
final class Evaluator {
    /** The bits of a test's possible results in a {@link PathTree}. */
    static final int MAY_BE_FALSE = 1;

    static final int MAY_BE_TRUE = 2;

    private static final int OVERFLOW_BITS = 0x08888888;
    /** A wider stage is joined in blocks, which limits the height of its runs and so the depth of recursion. */
    private static final int BLOCK_WIDTH = 48;

    private static final long NEVER_ENDS = Long.MIN_VALUE;

    /** Past this many combinations in one join, dividing the family costs less than evaluating it. */
    private static final int MAX_COMBINATIONS = 4000;

    /** The joins of one evaluation may take a few seconds and about a gigabyte. */
    private static final long MAX_JOINED_SIZE = 4_000_000;

    final GraphIndex index;
    final WorkMeter meter;
    final RunCache cache;

    /** It is set while the search looks for hypotheses. Runs that reach one of these are left out. */
    @Nullable
    WitnessedHypotheses witnessed;

    private final ResultTable results;
    private final RaceEvaluator races;

    /** The injected shared faults and the true attribute tests. */
    private final long[] onVariables;

    /** The candidates, the attribute tests on which the classes differ, and the counters with a test that may be true. */
    private final long[] openVariables;

    private int[] regionCounts = {};
    private boolean hasCandidates;

    /** The entries of the joins of the current evaluation, weighted by the lengths of their vectors. */
    private long joinedSize;

    private int overflowBias;

    /** The mask of the regions with one fault, which no run can pass by. */
    private int certainMask;

    /** A join has too many combinations of results. */
    static final class TooWideException extends RuntimeException {
        private static final long serialVersionUID = 1L;

        /** The combination with the most assumptions. */
        final transient Runs runs;

        TooWideException(RunTable table) {
            super("a join has " + table.size + " combinations of results", null, false, false);
            Runs chosen = table.runs[0];
            for (int entry = 1; entry < table.size; entry++) {
                chosen = table.runs[entry].assumptionCount > chosen.assumptionCount ? table.runs[entry] : chosen;
            }
            runs = chosen;
        }
    }

    /** The parts of the regions, and of the counters' test results, at one path. */
    private record Site(PathTree[] regions, Counter[] counters, PathTree[] testResults) {
        Site enter(Child.Rpc rpc) {
            PathTree[] below = new PathTree[regions.length];
            for (int region = 0; region < regions.length; region++) {
                below[region] = regions[region].getChild(rpc.nameId);
            }
            if (counters.length == 0) {
                return new Site(below, counters, testResults);
            }
            Counter[] kept = new Counter[counters.length];
            PathTree[] keptResults = new PathTree[counters.length];
            int count = 0;
            for (int position = 0; position < counters.length; position++) {
                if (rpc.handler.rule.hasVariable(counters[position].variable)) {
                    kept[count] = counters[position];
                    keptResults[count++] = testResults[position].getChild(rpc.nameId);
                }
            }
            return new Site(below, Arrays.copyOf(kept, count), keptResults);
        }

        /** Returns the mask of the region that holds a fault of this attempt, or 0. */
        int getFaultMask(int kindBit) {
            for (int region = 0; region < regions.length; region++) {
                if ((regions[region].bits & kindBit) != 0) {
                    return Family.getUnitMask(region);
                }
            }
            return 0;
        }
    }

    /** @param maxCachedCount the number of nodes after which the older half of the cache is dropped */
    Evaluator(GraphIndex index, WorkMeter meter, long maxCachedCount) {
        this.index = index;
        this.meter = meter;
        cache = new RunCache(meter, maxCachedCount);
        results = index.graph.getResults();
        races = new RaceEvaluator(results, this);
        onVariables = index.graph.createVariableSet();
        openVariables = index.graph.createVariableSet();
    }

    /**
     * Returns the runs of the root by result.
     *
     * @param testResults by counter index, the possible results of its tests. Those of other counters are false.
     */
    RunTable evaluateFamily(Family family, Int2ObjectMap<PathTree> testResults) {
        cache.startEvaluation();
        joinedSize = 0;
        Arrays.fill(onVariables, 0);
        Arrays.fill(openVariables, 0);
        for (Family.Pool pool : family.pools()) {
            for (int variable : pool.variables()) {
                Bits.set(openVariables, variable, true);
            }
        }
        for (int variable : family.injected()) {
            Bits.set(onVariables, variable, true);
        }
        for (int variable : index.attributeVariables) {
            Bits.set(onVariables, variable, ClassSets.containsAll(index.trueClasses[variable], family.classes()));
            Bits.set(openVariables, variable, index.isOpenAttribute(variable, family.classes()));
        }
        Counter[] counters = new Counter[testResults.size()];
        PathTree[] trees = new PathTree[counters.length];
        int count = 0;
        for (Int2ObjectMap.Entry<PathTree> entry : testResults.int2ObjectEntrySet()) {
            Counter counter = index.graph.getCounters().get(entry.getIntKey());
            Bits.set(openVariables, counter.variable, true);
            if (entry.getValue() != PathTree.ofUniform(PathTree.BOTH_BITS)) {
                counters[count] = counter;
                trees[count++] = entry.getValue();
            }
        }
        PathTree[] regions = new PathTree[family.regions().size()];
        Arrays.setAll(regions, family::getFaults);
        regionCounts = new int[regions.length];
        Arrays.setAll(
                regionCounts,
                region -> family.regions().get(region).isCertain()
                        ? -1
                        : family.regions().get(region).count());
        certainMask = family.getCertainMask();
        hasCandidates = !family.pools().isEmpty();
        overflowBias = ~OVERFLOW_BITS & 0x0FFFFFFF & ~family.getFullMask();
        return evaluateRule(index.graph.getRoot(), new Site(regions, Arrays.copyOf(counters, count), trees));
    }

    /** Returns null if the runs of both together reach more faults of a region than a set holds, or have no common class. */
    @Nullable
    Runs composeRuns(Operator operator, @Nullable Runs left, Runs right) {
        if (left == null) {
            return right;
        } else if (!fitsRegions(left.mask + right.mask)) {
            return null;
        }
        WorkMeter.checkInterrupt();
        return Pair.compose(operator, left, right);
    }

    boolean fitsRegions(int mask) {
        return ((mask + overflowBias) & OVERFLOW_BITS) == 0 && (mask & OVERFLOW_BITS) == 0;
    }

    private RunTable evaluateRule(Rule rule, Site site) {
        long key = hashInputs(rule, site);
        RunTable table = cache.findTable(key);
        if (table == null) {
            table = new RunTable(2);
            State first = rule.initialState;
            if (first == null) {
                table.addRuns(Derivation.UNKNOWN, createHypothesis(rule.key));
            } else if (first.action instanceof Action.Race race) {
                races.evaluateRace(race.kind(), branch -> evaluateBranch(first, branch.name(), site), table);
            } else {
                followState(first, null, site, table);
            }
            meter.addWork(2L * table.size);
            cache.putTable(key, table);
        }
        return table;
    }

    private long hashInputs(Rule rule, Site site) {
        GraphIndex.RuleInputs inputs = index.getInputs(rule);
        long hash = HashCommon.murmurHash3(rule.index + 1L) + (witnessed == null ? 0 : witnessed.hashHypotheses(rule));
        int[] words = inputs.words();
        for (int position = 0; position < words.length; position++) {
            long on = onVariables[words[position]] & inputs.wordMasks()[position];
            long open = openVariables[words[position]] & inputs.wordMasks()[position];
            if ((on | open) != 0) {
                hash = HashCommon.murmurHash3(HashCommon.murmurHash3(hash + on + position) + open) + position;
            }
        }
        for (int region = 0; region < site.regions.length; region++) {
            long faults = site.regions[region].isEmpty() ? 0 : site.regions[region].hashChildren(inputs.attemptNames());
            hash += faults == 0 ? 0 : Keys.combine(faults, (long) regionCounts[region] * Family.getUnitMask(region));
        }
        for (int position = 0; position < site.counters.length; position++) {
            if (rule.hasVariable(site.counters[position].variable)) {
                hash += Keys.combine(
                        site.testResults[position].hashChildren(inputs.childNames()), ~site.counters[position].index);
            }
        }
        return hash;
    }

    private RunTable evaluateBranch(State race, String name, Site site) {
        State state = race.getSuccessor(RaceTally.getGuard(name));
        if (state != null) {
            return evaluateChild(state.children[0], site, Counts.NONE);
        }
        RunTable table = new RunTable(1);
        table.addRuns(Derivation.UNKNOWN, createHypothesis(race.getHypothesisKey(RaceTally.getGuard(name))));
        return table;
    }

    private @Nullable Runs createHypothesis(long key) {
        return witnessed != null && witnessed.contains(key) ? null : Span.createHypothesis(key);
    }

    /** Adds to {@code ends} the runs that continue {@code prefixes} from {@code state}. Null stands for the span's start. */
    private void followState(State state, @Nullable RunTable prefixes, Site site, RunTable ends) {
        if (state.action instanceof Action.End end) {
            Runs tail = prefixes != null && end.tailMs() == 0 ? null : Span.createLeaf(null, 0, end.tailMs());
            // The root's runs stay apart by their last state, and so by the results of their final tests.
            long label = state.rule == index.graph.getRoot() ? state.key << Integer.SIZE | state.result : state.result;
            appendToEach(prefixes, tail, label, ends);
        } else if (prefixes != null
                && state.rule == index.graph.getRoot()
                && Arrays.stream(state.children).anyMatch(GraphIndex::isFinalTest)) {
            for (int entry = 0; entry < prefixes.size; entry++) {
                followFinalTests(state, prefixes.runs[entry], site, ends);
            }
        } else {
            followStage(state, prefixes, evaluateStage(state, site, Counts.NONE), site, ends);
        }
    }

    /** Divides {@code prefix} by its counts until they decide each final test of {@code state}. */
    private void followFinalTests(State state, Runs prefix, Site site, RunTable ends) {
        for (Child child : state.children) {
            if (child instanceof Child.CounterTest test) {
                long range = Counts.getRange(prefix.counts, test.counter.index);
                if (Counts.getMin(range) < test.atLeast && Counts.mayReach(range, test.atLeast)) {
                    for (long selected : new long[] {
                        Counts.packRange(test.counter.index, Counts.getMin(range), test.atLeast - 1),
                        Counts.packRange(test.counter.index, test.atLeast, Counts.getMax(range))
                    }) {
                        Span part = Span.wrapRuns(null, 0, prefix);
                        part.selectedCounts = selected | Long.MIN_VALUE;
                        part.needsSelection = true;
                        part.counts = Counts.replaceRange(prefix.counts, selected);
                        meter.addWork(1);
                        followFinalTests(state, part, site, ends);
                    }
                    return;
                }
            }
        }
        followStage(state, RunTable.of(0, prefix), evaluateStage(state, site, prefix.counts), site, ends);
    }

    private void followStage(State state, @Nullable RunTable prefixes, RunTable stage, Site site, RunTable ends) {
        if (stage.size == 1) {
            RunTable extended = new RunTable(prefixes == null ? 1 : prefixes.size);
            appendToEach(prefixes, stage.runs[0], 0, extended);
            followGuard(state, stage.labels[0], extended, site, ends);
            return;
        }
        Long2ObjectLinkedOpenHashMap<RunTable> prefixesByGuard = new Long2ObjectLinkedOpenHashMap<>(stage.size);
        for (int entry = 0; entry < stage.size; entry++) {
            RunTable extended = prefixesByGuard.get(stage.labels[entry]);
            if (extended == null) {
                extended = new RunTable(2);
                prefixesByGuard.put(stage.labels[entry], extended);
            }
            appendToEach(prefixes, stage.runs[entry], 0, extended);
        }
        while (!prefixesByGuard.isEmpty()) {
            long guard = prefixesByGuard.firstLongKey();
            followGuard(state, guard, prefixesByGuard.removeFirst(), site, ends);
        }
    }

    private void followGuard(State state, long guard, RunTable prefixes, Site site, RunTable ends) {
        State successor = guard == NEVER_ENDS ? null : state.getSuccessor(guard);
        if (successor == null) {
            Runs hypothesis = guard == NEVER_ENDS ? null : createHypothesis(state.getHypothesisKey(guard));
            if (hypothesis != null || guard == NEVER_ENDS) {
                appendToEach(prefixes, hypothesis, Derivation.UNKNOWN, ends);
            }
        } else if (prefixes.size > 0) {
            followState(successor, prefixes, site, ends);
        }
    }

    private void appendToEach(@Nullable RunTable prefixes, @Nullable Runs suffix, long label, RunTable destination) {
        if (prefixes == null) {
            destination.addRuns(label, suffix);
            return;
        }
        for (int entry = 0; entry < prefixes.size; entry++) {
            destination.addRuns(
                    label,
                    suffix == null
                            ? prefixes.runs[entry]
                            : composeRuns(Operator.SEQUENCE, prefixes.runs[entry], suffix));
        }
    }

    /** Returns the runs of the children of {@code state} by guard. */
    private RunTable evaluateStage(State state, Site site, long[] finalCounts) {
        RunTable joined = null;
        RunTable block = null;
        for (int position = 0; position < state.children.length; position++) {
            Child child = state.children[position];
            block = joinTables(block, labelWithTerms(child, evaluateChild(child, site, finalCounts)));
            if ((position + 1) % BLOCK_WIDTH == 0 || position + 1 == state.children.length) {
                joined = joinTables(joined, block);
                block = null;
            }
        }
        return joined == null ? RunTable.of(0, Span.createLeaf(null, 0, 0)) : joined;
    }

    /** Returns the runs of {@code child} from the start of its stage, by its term of the guard. */
    private RunTable labelWithTerms(Child child, RunTable own) {
        RunTable labelled = own.terms;
        if (labelled == null) {
            labelled = new RunTable(own.size);
            long offsetMs = child.spec.offsetMs();
            for (int entry = 0; entry < own.size; entry++) {
                int result = own.getResult(entry);
                labelled.appendRuns(
                        result == Derivation.UNKNOWN ? NEVER_ENDS : results.getGuardTerm(child, result),
                        offsetMs == 0
                                ? own.runs[entry]
                                : Span.wrapRuns(null, 0, own.runs[entry]).addDelays(offsetMs, 0));
            }
            own.terms = labelled;
        }
        return labelled;
    }

    private RunTable joinTables(@Nullable RunTable left, RunTable right) {
        if (left == null) {
            return right;
        }
        if (left.size > 1 && right.size > 1) {
            checkSize(
                    left, (long) left.size * right.size * (1 + left.runs[0].counts.length / RunCache.COUNTS_PER_NODE));
        }
        RunTable joined = new RunTable(Math.max(left.size, right.size));
        for (int second = 0; second < right.size; second++) {
            long term = right.labels[second];
            for (int first = 0; first < left.size; first++) {
                long guard = left.labels[first];
                joined.addRuns(
                        term == NEVER_ENDS || guard == NEVER_ENDS ? NEVER_ENDS : guard + term,
                        composeRuns(Operator.PARALLEL, left.runs[first], right.runs[second]));
            }
        }
        checkWidth(joined);
        return joined;
    }

    /** Counts the work of a join's table. */
    void checkWidth(RunTable table) {
        meter.addWork(table.size);
        joinedSize += table.size == 0 ? 0 : table.size * (1L + table.runs[0].counts.length / RunCache.COUNTS_PER_NODE);
        if (hasCandidates && table.size > MAX_COMBINATIONS) {
            throw new TooWideException(table);
        }
        checkSize(table, joinedSize);
    }

    private void checkSize(RunTable table, long size) {
        // A listing of hypotheses has no other method to fall back on.
        if (size > MAX_JOINED_SIZE && table.size > 0 && (hasCandidates || witnessed == null)) {
            throw new TooWideException(table);
        }
    }

    private RunTable evaluateChild(Child child, Site site, long[] finalCounts) {
        if (child instanceof Child.Internal internal) {
            return wrapTable(evaluateRule(internal.rule, site), child);
        } else if (child instanceof Child.Rpc rpc) {
            return evaluateRpc(rpc, site.enter(rpc));
        } else if (child instanceof Child.Deadline deadline) {
            RunTable operand = evaluateChild(deadline.operand, site, finalCounts);
            RunTable table = new RunTable(operand.size + 1);
            for (int entry = 0; entry < operand.size; entry++) {
                addTimedRuns(child, operand.getResult(entry), operand.runs[entry], 0, deadline.timeoutMs, 0, table);
            }
            return table;
        } else if (child instanceof Child.CounterTest test) {
            return evaluateTest(test, site, finalCounts);
        } else if (child instanceof Child.AttributeTest test) {
            return evaluateAttribute(test);
        }
        Counter counter = ((Child.CounterAdd) child).counter;
        Span added = Span.createLeaf(child, ResultTable.OK, 0);
        added.counts = counter.getTestCount() == 0 ? Counts.NONE : new long[] {Counts.packRange(counter.index, 1, 1)};
        added.addFilter = counter.getFilterBit();
        return RunTable.of(ResultTable.OK, added);
    }

    private static RunTable wrapTable(RunTable table, Child child) {
        RunTable wrapped = table.wrapped;
        if (wrapped == null || table.wrappedChild != child) {
            wrapped = new RunTable(table.size);
            for (int entry = 0; entry < table.size; entry++) {
                wrapped.appendRuns(
                        table.labels[entry], Span.wrapRuns(child, table.getResult(entry), table.runs[entry]));
            }
            table.wrapped = wrapped;
            table.wrappedChild = child;
        }
        return wrapped;
    }

    private RunTable evaluateTest(Child.CounterTest test, Site site, long[] finalCounts) {
        int possible = Bits.get(openVariables, test.counter.variable) ? PathTree.BOTH_BITS : MAY_BE_FALSE;
        for (int position = 0; position < site.counters.length; position++) {
            if (site.counters[position] == test.counter) {
                possible = site.testResults[position].getChild(GraphIndex.getTestName(test)).bits;
            }
        }
        if (test.isFinal || test.atLeast <= 0) {
            boolean isTrue = Counts.getMin(Counts.getRange(finalCounts, test.counter.index)) >= test.atLeast;
            possible = isTrue ? MAY_BE_TRUE : MAY_BE_FALSE;
        }
        RunTable table = new RunTable(2);
        for (int resultBit = MAY_BE_FALSE; resultBit <= MAY_BE_TRUE; resultBit++) {
            if ((possible & resultBit) != 0) {
                Span span = Span.createLeaf(test, resultBit == MAY_BE_TRUE ? ResultTable.TRUE : ResultTable.FALSE, 0);
                span.trueFilter = resultBit == MAY_BE_TRUE && !test.isFinal ? test.counter.getFilterBit() : 0;
                if (possible == PathTree.BOTH_BITS) {
                    span.variable = test.counter.variable;
                    span.testFilter = test.counter.getFilterBit();
                    span.assumptionCount = resultBit == MAY_BE_TRUE ? 1 : 0;
                }
                table.appendRuns(span.result, span);
            }
        }
        return table;
    }

    private RunTable evaluateAttribute(Child.AttributeTest test) {
        if (!Bits.get(openVariables, test.variable)) {
            int result = Bits.get(onVariables, test.variable) ? ResultTable.TRUE : ResultTable.FALSE;
            return RunTable.of(result, Span.createLeaf(test, result, 0));
        }
        RunTable table = new RunTable(2);
        for (int result = ResultTable.TRUE; result <= ResultTable.FALSE; result++) {
            Span span = Span.createLeaf(test, result, 0);
            span.variable = test.variable;
            span.classes = (result == ResultTable.TRUE ? index.trueClasses : index.falseClasses)[test.variable];
            table.appendRuns(result, span);
        }
        return table;
    }

    private RunTable evaluateRpc(Child.Rpc rpc, Site site) {
        long timeoutMs = rpc.kind.timeoutMs();
        if (isAnyOn(rpc.blockingFaults)) {
            Span blocked = Span.createLeaf(rpc, ResultTable.TIMEOUT, timeoutMs);
            blocked.isBlocked = true;
            return RunTable.of(ResultTable.TIMEOUT, blocked);
        }
        int requestMask = site.getFaultMask(FaultRef.REQUEST);
        int responseMask = site.getFaultMask(FaultRef.RESPONSE);
        boolean mayDeliver = (responseMask & certainMask) == 0;
        RunTable table = new RunTable(4);
        boolean mayArrive = (requestMask & certainMask) == 0;
        if (mayArrive && isAnyOn(rpc.refusingFaults)) {
            addRefusals(rpc, Span.NO_VARIABLE, responseMask, table);
        } else if (mayArrive) {
            RunTable handler = evaluateRule(rpc.handler.rule, site);
            for (int entry = 0; entry < handler.size; entry++) {
                int result = handler.getResult(entry);
                Runs runs = handler.runs[entry];
                if (mayDeliver) {
                    addTimedRuns(rpc, result, runs, rpc.kind.latencyMs(), timeoutMs, 0, table);
                }
                if (responseMask != 0 && fitsRegions(runs.mask + responseMask)) {
                    addTimedRuns(rpc, result, runs, rpc.kind.latencyMs(), timeoutMs, responseMask, table);
                }
            }
            for (int variable : rpc.refusingFaults) {
                if (Bits.get(openVariables, variable)) {
                    addRefusals(rpc, variable, responseMask, table);
                }
            }
        }
        if (requestMask != 0) {
            table.addRuns(
                    ResultTable.TIMEOUT,
                    Span.createLeaf(rpc, ResultTable.TIMEOUT, timeoutMs).addFault(FaultRef.REQUEST, requestMask));
        }
        for (int variable : rpc.blockingFaults) {
            if (Bits.get(openVariables, variable)) {
                table.addRuns(
                        ResultTable.TIMEOUT,
                        assumeFault(Span.createLeaf(rpc, ResultTable.TIMEOUT, timeoutMs), variable));
            }
        }
        return table;
    }

    private void addRefusals(Child.Rpc rpc, int variable, int responseMask, RunTable table) {
        long timeoutMs = rpc.kind.timeoutMs();
        long roundTripMs = 2 * rpc.kind.latencyMs();
        int result = roundTripMs > timeoutMs ? ResultTable.TIMEOUT : ResultTable.UNAVAILABLE;
        if ((responseMask & certainMask) == 0) {
            table.addRuns(
                    result, assumeFault(Span.createLeaf(rpc, result, Math.min(roundTripMs, timeoutMs)), variable));
        }
        if (responseMask != 0) {
            Span lost = Span.createLeaf(rpc, ResultTable.TIMEOUT, timeoutMs).addFault(FaultRef.RESPONSE, responseMask);
            table.addRuns(ResultTable.TIMEOUT, assumeFault(lost, variable));
        }
    }

    private static Span assumeFault(Span span, int variable) {
        span.variable = variable;
        span.assumptionCount = variable == Span.NO_VARIABLE ? 0 : 1;
        return span;
    }

    /**
     * Adds the runs of an attempt or a deadline around {@code operand}: those that end in time, and those that do not.
     *
     * @param responseMask the mask of the fault that drops the response, or 0 if it is delivered
     */
    private void addTimedRuns(
            Child child, int result, Runs operand, long latencyMs, long timeoutMs, int responseMask, RunTable table) {
        long lastMs = timeoutMs - 2 * latencyMs;
        if (operand.minMs <= lastMs) {
            Span span = Span.selectRuns(child, responseMask == 0 ? result : ResultTable.TIMEOUT, operand, 0, lastMs);
            span.operandResult = result;
            table.addRuns(
                    span.result,
                    responseMask == 0
                            ? span.addDelays(latencyMs, latencyMs)
                            : span.detachOperand(latencyMs, timeoutMs).addFault(FaultRef.RESPONSE, responseMask));
        }
        if (operand.maxMs > lastMs) {
            Span span = Span.selectRuns(child, ResultTable.TIMEOUT, operand, lastMs + 1, Derivation.NEVER_MS)
                    .detachOperand(latencyMs, timeoutMs);
            span.operandResult = result;
            span.isLate = true;
            table.addRuns(
                    ResultTable.TIMEOUT, responseMask == 0 ? span : span.addFault(FaultRef.RESPONSE, responseMask));
        }
    }

    private boolean isAnyOn(int[] variables) {
        for (int variable : variables) {
            if (Bits.get(onVariables, variable)) {
                return true;
            }
        }
        return false;
    }
}
