package org.ldfi.solver.guarded.bounds;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.AttemptFaults;
import org.ldfi.lineage.graph.Bits;
import org.ldfi.lineage.graph.Child;
import org.ldfi.lineage.graph.Counter;
import org.ldfi.lineage.graph.Derivation;
import org.ldfi.lineage.graph.FinalDecision;
import org.ldfi.lineage.graph.ResultTable;
import org.ldfi.lineage.graph.Scenario;
import org.ldfi.lineage.graph.Site;
import org.ldfi.model.Request;
import org.ldfi.model.SpanKind;

/** The bounds of the spans whose behaviour the protocol fixes, given the bounds of their children. */
final class NetworkBounds {

    private static final Bound[] TRUE = {Bound.create(ResultTable.TRUE, 0, null)};
    private static final Bound[] FALSE = {Bound.create(ResultTable.FALSE, 0, null)};
    private static final Bound[] NO_BOUNDS = {};
    private static final Witness INJECT_ERROR = new Witness.PathFault(Site.ERROR);
    private static final Witness DROP_REQUEST = new Witness.PathFault(Site.REQUEST);
    private static final Witness DROP_RESPONSE = new Witness.PathFault(Site.RESPONSE);

    private final Scenario scenario;
    private final ActiveConditions conditions;
    private final List<Request> requests;
    private final long[][] singletons;
    /** By the variable of an attribute test, the {@link Bound#requests} for which it is true. */
    private final Int2ObjectMap<long[]> requestsByTest = new Int2ObjectOpenHashMap<>();

    NetworkBounds(Scenario scenario, ActiveConditions conditions, List<Request> requests) {
        this.requests = requests;
        this.conditions = conditions;
        this.scenario = scenario;
        singletons = new long[scenario.getGraph().getVariables().size()][];
    }

    /** Returns whether the request of {@code rpc} may reach its handler. */
    boolean mayRunHandler(Child.Rpc rpc, Site site) {
        return (getEffects(rpc, site) & AttemptFaults.UNSERVED) == 0;
    }

    Bound[] boundRpc(Child.Rpc rpc, Site site, Bound[] handler, int budget) {
        int effects = getEffects(rpc, site);
        Bound[] result = hasTrackedCounter(rpc.serviceFaultAdditions, 0)
                ? boundCountedAttempt(rpc, site, effects, handler, budget)
                : boundAttempt(rpc, site, effects, 0, handler, budget);
        for (Bound bound : result) {
            bound.plainWitness = wrapWitness(rpc, bound, bound.minMs, bound.plainWitness);
            bound.fastestWitness = wrapWitness(rpc, bound, bound.minMs, bound.fastestWitness);
            bound.slowestWitness = wrapWitness(rpc, bound, bound.maxMs, bound.slowestWitness);
        }
        return result;
    }

    /** Bounds an attempt with its additions. A service-wide fault causes further ones, even where another fault masks its effect. */
    private Bound[] boundCountedAttempt(Child.Rpc rpc, Site site, int effects, Bound[] handler, int budget) {
        boolean mayAddMore = (effects & AttemptFaults.SERVICE_WIDE) == 0
                && hasTrackedCounter(rpc.serviceFaultAdditions, rpc.additions.length);
        BoundSet bounds = new BoundSet(budget, scenario.getMeter());
        addCountedRuns(
                bounds,
                Bound.create(0, 0, null),
                rpc.getAdditions(effects),
                boundAttempt(rpc, site, effects, mayAddMore ? AttemptFaults.SERVICE_WIDE : 0, handler, budget));
        for (int index = 0; mayAddMore && index < rpc.faults.variables().length; index++) {
            int faultEffects = getUndecidedEffects(rpc, index);
            if ((faultEffects & AttemptFaults.SERVICE_WIDE) != 0) {
                addCountedRuns(
                        bounds,
                        createSharedFault(0, 0, rpc.faults.variables()[index]),
                        rpc.serviceFaultAdditions,
                        boundAttempt(rpc, site, effects | faultEffects, 0, handler, budget));
            }
        }
        return bounds.toArray();
    }

    private void addCountedRuns(BoundSet bounds, Bound start, Child.CounterAdd[] additions, Bound[] runs) {
        for (Child.CounterAdd addition : additions) {
            start.events = CounterEvents.combineSequential(start, boundAddition(addition.counter));
        }
        for (Bound run : runs) {
            bounds.addSequential(run.tag, start, run);
        }
    }

    private boolean hasTrackedCounter(Child.CounterAdd[] additions, int fromIndex) {
        for (int index = fromIndex; index < additions.length; index++) {
            if (scenario.isOn(additions[index].counter.variable)) {
                return true;
            }
        }
        return false;
    }

    /**
     * @param effects those that the attempt has in every run
     * @param ignoredEffects the undecided shared faults with one of these are left out
     */
    private Bound[] boundAttempt(
            Child.Rpc rpc, Site site, int effects, int ignoredEffects, Bound[] handler, int budget) {
        long timeoutMs = rpc.kind.timeoutMs();
        if ((effects & AttemptFaults.REQUEST_LOST) != 0) {
            return new Bound[] {Bound.create(ResultTable.TIMEOUT, timeoutMs, null)};
        }
        BoundSet bounds = new BoundSet(budget, scenario.getMeter());
        Bound[] answers = (effects & AttemptFaults.UNSERVED) != 0
                ? NO_BOUNDS
                : MidRunCrashBounds.addLateMidRunCrashes(handler, timeoutMs - 2 * rpc.kind.latencyMs());
        long delayMs = (effects & AttemptFaults.RESPONSE_DELAYED) == 0
                ? 0
                : rpc.kind.destination().serviceDelayMs();
        for (Bound answer : answers) {
            addResponse(bounds, rpc, site, delayMs == 0 ? answer : answer.pad(answer.tag, 0, delayMs));
        }
        boolean isRefused = (effects & AttemptFaults.REFUSED) != 0;
        boolean isError = !isRefused && (effects & AttemptFaults.ERROR_RESPONSE) != 0;
        if (isRefused || isError) {
            addResponse(
                    bounds, rpc, site, Bound.create(isRefused ? ResultTable.UNAVAILABLE : ResultTable.ERROR, 0, null));
        }
        if (!isRefused && (isError || delayMs > 0)) {
            // The refusal of an instance that has crashed in mid-run masks an error, and is not delayed.
            for (Bound refusal : boundMidRunRefusal(rpc)) {
                addResponse(bounds, rpc, site, refusal);
            }
        }
        int[] variables = rpc.faults.variables();
        for (int index = 0; index < variables.length && !isRefused; index++) {
            int added = (rpc.faults.effects()[index] & ignoredEffects) == 0 ? getUndecidedEffects(rpc, index) : 0;
            if ((added & AttemptFaults.REFUSED) != 0) {
                addResponse(bounds, rpc, site, createSharedFault(ResultTable.UNAVAILABLE, 0, variables[index]));
            } else if ((added & AttemptFaults.ERROR_RESPONSE) != 0 && !isError) {
                addResponse(bounds, rpc, site, createSharedFault(ResultTable.ERROR, 0, variables[index]));
            } else if ((added & AttemptFaults.RESPONSE_DELAYED) != 0 && delayMs == 0) {
                for (Bound answer : delayAnswers(rpc, variables[index], answers, budget)) {
                    addResponse(bounds, rpc, site, answer);
                }
            }
        }
        // A dropped response comes first, so that it is the witness: the handler still runs, and teaches more.
        if (!conditions.ignoresFaults() && site.isUndecided(Site.REQUEST)) {
            bounds.add(createPathFault(ResultTable.TIMEOUT, timeoutMs, DROP_REQUEST));
        }
        if (!conditions.ignoresFaults() && site.isUndecided(Site.ERROR) && !isRefused && !isError) {
            addResponse(bounds, rpc, site, createPathFault(ResultTable.ERROR, 0, INJECT_ERROR));
        }
        for (int index = 0; index < variables.length; index++) {
            if ((getUndecidedEffects(rpc, index) & AttemptFaults.REQUEST_LOST) != 0) {
                Bound blocked = createSharedFault(ResultTable.TIMEOUT, timeoutMs, variables[index]);
                blocked.hasBlockedAttempt = true;
                bounds.add(blocked);
            }
        }
        return bounds.toArray();
    }

    private Bound[] boundMidRunRefusal(Child.Rpc rpc) {
        return rpc.midRunCrashes == null || scenario.isOff(rpc.midRunCrashes.variable) || conditions.ignoresFaults()
                ? NO_BOUNDS
                : new Bound[] {new MidRunCrashBounds(scenario, this).boundRefusal(rpc.midRunCrashes)};
    }

    /** Returns {@code answers} under the fault {@code variable}, which delays them. */
    private Bound[] delayAnswers(Child.Rpc rpc, int variable, Bound[] answers, int budget) {
        Bound delay = createSharedFault(0, rpc.kind.destination().serviceDelayMs(), variable);
        delay.hasBlockedAttempt = true;
        BoundSet delayed = new BoundSet(budget, scenario.getMeter());
        for (Bound answer : answers) {
            if (!answer.isUndetermined() && answer.tag != ResultTable.CRASHED) {
                delayed.addSequential(answer.tag, answer, delay);
            }
        }
        return delayed.toArray();
    }

    /** Returns the effects of the injected and given faults on the request of {@code rpc}. */
    private int getEffects(Child.Rpc rpc, Site site) {
        return scenario.getEffects(rpc.faults)
                | (site.isInjected(Site.REQUEST) ? AttemptFaults.REQUEST_LOST : 0)
                | (site.isInjected(Site.ERROR) ? AttemptFaults.ERROR_RESPONSE : 0);
    }

    /** Returns the effects of the shared fault of {@code rpc} at {@code index}, or 0 if the bounds do not add that fault. */
    private int getUndecidedEffects(Child.Rpc rpc, int index) {
        return !conditions.ignoresFaults() && scenario.isUndecided(rpc.faults.variables()[index])
                ? rpc.faults.effects()[index]
                : 0;
    }

    private static Bound createPathFault(int result, long durationMs, Witness fault) {
        Bound bound = Bound.create(result, durationMs, fault);
        bound.pathFaultCount = 1;
        bound.witnessSize = 1;
        return bound;
    }

    Bound[] boundDeadline(Child.Deadline deadline, Bound[] operand, int budget) {
        BoundSet bounds = new BoundSet(budget, scenario.getMeter());
        for (Bound bound : MidRunCrashBounds.addLateMidRunCrashes(operand, deadline.timeoutMs)) {
            addLimited(bounds, bound, deadline.timeoutMs, false);
        }
        return bounds.toArray();
    }

    Bound[] boundLeaf(Child child) {
        if (child instanceof Child.CounterAdd add) {
            return new Bound[] {boundAddition(add.counter)};
        } else if (child instanceof Child.CounterTest test) {
            return boundTest(test);
        } else if (child instanceof Child.BulkheadTest) {
            // The bounds do not count open calls.
            Bound rejected = Bound.create(ResultTable.TRUE, 0, new Witness.Assumption(child, true));
            rejected.assumedCount = 1;
            return new Bound[] {FALSE[0], rejected};
        }
        int variable = ((Child.AttributeTest) child).variable;
        if (!scenario.isUndecided(variable)) {
            return scenario.isOn(variable) ? TRUE : FALSE;
        }
        Bound matched = Bound.create(ResultTable.TRUE, 0, new Witness.Assumption(child, true));
        matched.requests = requestsByTest.computeIfAbsent(
                variable, absent -> selectRequests((SpanKind.AttributeTest) child.spec.kind()));
        return new Bound[] {matched, Bound.create(ResultTable.FALSE, 0, new Witness.Assumption(child, false))};
    }

    private long[] selectRequests(SpanKind.AttributeTest test) {
        long[] selected = new long[(requests.size() + Long.SIZE - 1) / Long.SIZE];
        for (int index = 0; index < requests.size(); index++) {
            Bits.set(selected, index, test.matches(requests.get(index)));
        }
        return selected;
    }

    private Bound boundAddition(Counter counter) {
        Bound added = Bound.create(ResultTable.OK, 0, null);
        if (scenario.isOn(counter.variable)) {
            added.events = CounterEvents.ofAddition(counter);
        }
        if (scenario.getForcedTests().getWatchedCounter() == counter) {
            added.pressure = CounterPressure.ofAddition(counter);
        }
        return added;
    }

    private Bound[] boundTest(Child.CounterTest test) {
        if (scenario.getForcedTests().isWatched(test)) {
            Bound watched = Bound.create(ResultTable.FALSE, 0, null);
            watched.pressure = CounterPressure.ofTest(test.atLeast);
            return new Bound[] {watched};
        } else if (scenario.getForcedTests().isForced(test) || (test.counter.isAlwaysZero && test.atLeast > 0)) {
            return FALSE;
        }
        Boolean fixedResult = conditions.getFixedResult(test);
        if (test.atLeast <= 0 || fixedResult != null) {
            return Boolean.FALSE.equals(fixedResult) ? FALSE : TRUE;
        }
        FinalDecision decision = scenario.getForcedTests().findFinalDecision(test);
        // After a violation the forced run may give the test another result than the real run does.
        if (decision != null && scenario.getForcedTests().getWatchedCounter() == null) {
            return new Bound[] {assumeCount(test, decision.result())};
        }
        Bound reached = assumeCount(test, true);
        if (scenario.getForcedTests().getWatchedCounter() == test.counter
                && !test.isFinal
                && test.atLeast == test.counter.getMaxThreshold()) {
            reached.pressure = CounterPressure.REACHED;
        }
        long[] requiredFaults = conditions.getRequiredFaults(test);
        if (requiredFaults != null) {
            int firstFault = Bits.findFirst(requiredFaults);
            if (firstFault < 0) {
                return new Bound[] {assumeCount(test, false)};
            }
            reached.sharedCount = 1;
            reached.sharedFaults = requiredFaults;
            reached.setWitness(Witness.combine(reached.plainWitness, new Witness.Condition(firstFault)));
        }
        return new Bound[] {assumeCount(test, false), reached};
    }

    /** An untracked counter may give either result at no cost. */
    private Bound assumeCount(Child.CounterTest test, boolean result) {
        Bound bound =
                Bound.create(result ? ResultTable.TRUE : ResultTable.FALSE, 0, new Witness.Assumption(test, result));
        if (scenario.isOn(test.counter.variable)) {
            bound.events =
                    CounterEvents.ofTest(test.counter, test.atLeast, test.isFinal ? Derivation.NEVER_MS : 0, result);
        } else if (result) {
            bound.assumedCount = 1;
        }
        return bound;
    }

    private void addResponse(BoundSet bounds, Child.Rpc rpc, Site site, Bound answer) {
        long timeoutMs = rpc.kind.timeoutMs();
        Bound returned = answer.pad(answer.tag, rpc.kind.latencyMs(), rpc.kind.latencyMs());
        if (answer.tag == ResultTable.CRASHED || (site.isInjected(Site.RESPONSE) && !answer.isUndetermined())) {
            bounds.add(createTimeout(returned, timeoutMs, markTimeout(returned.plainWitness)));
            return;
        }
        addLimited(bounds, returned, timeoutMs, true);
        if (site.isUndecided(Site.RESPONSE) && !answer.isUndetermined() && !conditions.ignoresFaults()) {
            Bound dropped = createTimeout(returned, timeoutMs, Witness.combine(returned.plainWitness, DROP_RESPONSE));
            dropped.pathFaultCount++;
            dropped.witnessSize++;
            bounds.add(dropped);
        }
    }

    /**
     * The bounds need to follow a run only up to its earliest hypothesis. So a hypothesis stops every enclosing span,
     * unless it lies in work that has already been abandoned.
     */
    private void addLimited(BoundSet bounds, Bound bound, long timeoutMs, boolean isAttempt) {
        // What follows a timeout matters to a goal in the abandoned work only through tracked counters.
        boolean endsSearch = bound.isUndetermined() && bound.reachesGoal && scenario.getTrackedCount() == 0;
        if (endsSearch || bound.maxMs < timeoutMs || (bound.maxMs == timeoutMs && !bound.isUndetermined())) {
            bounds.add(bound);
            return;
        }
        if (bound.minMs <= timeoutMs || bound.isUndetermined()) {
            Bound inTime = bound.copy(bound.tag, bound.minMs, timeoutMs);
            if (!isAttempt
                    && !bound.isUndetermined()
                    && scenario.getForcedTests().getWatchedCounter() == null) {
                inTime.setWitness(bound.fastestWitness);
            }
            bounds.add(inTime);
        }
        Witness cause = bound.minMs > timeoutMs ? bound.plainWitness : bound.slowestWitness;
        bounds.add(createTimeout(bound, timeoutMs, isAttempt ? markTimeout(cause) : cause));
    }

    private static @Nullable Witness markTimeout(@Nullable Witness cause) {
        return cause == null ? null : new Witness.Timeout(cause);
    }

    private static Bound createTimeout(Bound abandoned, long timeoutMs, @Nullable Witness witness) {
        Bound bound = abandoned.cutOff(ResultTable.TIMEOUT, timeoutMs, timeoutMs);
        bound.setWitness(witness);
        return bound;
    }

    Bound createSharedFault(int result, long durationMs, int variable) {
        if (singletons[variable] == null) {
            singletons[variable] = scenario.getGraph().createVariableSet();
            Bits.set(singletons[variable], variable, true);
        }
        Bound bound = Bound.create(result, durationMs, new Witness.SharedFault(variable));
        bound.sharedCount = 1;
        bound.witnessSize = 1;
        bound.sharedFaults = singletons[variable];
        return bound;
    }

    private static @Nullable Witness wrapWitness(
            Child.Rpc rpc, Bound bound, long durationMs, @Nullable Witness witness) {
        return witness == null ? null : new Witness.Attempt(rpc, (int) bound.tag, durationMs, witness);
    }
}
