package org.ldfi.solver.guarded;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.Bits;
import org.ldfi.lineage.graph.Child;
import org.ldfi.lineage.graph.Rule;
import org.ldfi.lineage.graph.Scenario;
import org.ldfi.lineage.graph.Site;
import org.ldfi.solver.guarded.bounds.Bound;
import org.ldfi.solver.guarded.bounds.Choices;
import org.ldfi.solver.guarded.bounds.TestResult;
/** A guess at how to reach a point of the call tree. Its faults are resolved only if they are asked for. */
final class Route {
    /** The ways to turn a route into faults, from the fewest faults to the most reliable ones. */
    enum Variant {
        /** One shared fault stands for all that the bounds let it replace. */
        SHARED,
        /** Each span gets a fault of its own. */
        SEPARATE,
        /** The same, and each timeout comes from a fault on its own attempt. */
        DIRECT
    }

    /**
     * The faults of one variant.
     *
     * @param assumptions the test results that the route needs
     * @param refusals the attempts that a shared fault must hit
     */
    record Plan(IntList faults, List<TestResult> assumptions, List<Choices.Refusal> refusals) {}

    /** A route to the start of a handler. */
    record HandlerRoute(Rule rule, Route route) {}

    /** The runs of one span on the route. {@code isNeeded} tells whether a counter test must be false, as assumed. */
    private static final class Leg {
        final @Nullable Leg previous;
        final Bound bound;
        final Site site;
        final Predicate<Child> isNeeded;
        final @Nullable Plan[] plans = new Plan[Variant.values().length];

        Leg(@Nullable Leg previous, Bound bound, Site site, Predicate<Child> isNeeded) {
            this.previous = previous;
            this.bound = bound;
            this.site = site;
            this.isNeeded = isNeeded;
        }
    }

    /** An assumed counter threshold takes further faults that the witness does not name. */
    private static final int ASSUMPTION_COST = 16;

    private static final Plan EMPTY = new Plan(IntList.of(), List.of(), List.of());

    final Site site;

    /** Ranks routes; lower is more likely to be real. */
    final int cost;

    final long timeMs;

    /** The route to the start of the enclosing handler, or null in the client. */
    final @Nullable HandlerRoute caller;

    private final @Nullable Leg lastLeg;

    private Route(Site site, int cost, long timeMs, @Nullable HandlerRoute caller, @Nullable Leg lastLeg) {
        this.site = site;
        this.cost = cost;
        this.timeMs = timeMs;
        this.caller = caller;
        this.lastLeg = lastLeg;
    }

    static Route createRoot(Site root) {
        return new Route(root, 0, 0, null, null);
    }

    /** A drop acts in one span, so it disturbs the other witnesses of a pack less than a crash does. */
    static int getCost(Bound bound) {
        return 4 * bound.getDropCount() + 5 * bound.getSharedCount() + ASSUMPTION_COST * bound.getAssumedCount();
    }

    /**
     * Continues with the runs of {@code bound}.
     *
     * @param isNeeded whether the route depends on a counter test that is assumed false
     */
    Route extend(Bound bound, Predicate<Child> isNeeded) {
        Leg leg = bound.getWitness() == null ? lastLeg : new Leg(lastLeg, bound, site, isNeeded);
        return new Route(site, cost + getCost(bound), timeMs + bound.getMinMs(), caller, leg);
    }

    /** Continues to the start of a child or handler that runs at {@code newSite}. */
    Route enter(Site newSite, long delayMs, @Nullable HandlerRoute newCaller) {
        return new Route(newSite, cost, timeMs + delayMs, newCaller, lastLeg);
    }

    Plan getPlan(Variant variant, Scenario scenario) {
        return resolvePlan(lastLeg, variant, scenario);
    }

    static IntList unionFaults(IntList first, IntList second) {
        if (second.isEmpty()) {
            return first;
        }
        IntList union = new IntArrayList(first);
        for (int index = 0; index < second.size(); index++) {
            if (!union.contains(second.getInt(index))) {
                union.add(second.getInt(index));
            }
        }
        return union;
    }

    private static Plan resolvePlan(@Nullable Leg leg, Variant variant, Scenario scenario) {
        if (leg == null) {
            return EMPTY;
        }
        Plan plan = leg.plans[variant.ordinal()];
        if (plan == null) {
            plan = extendPlan(resolvePlan(leg.previous, variant, scenario), leg, variant, scenario);
            leg.plans[variant.ordinal()] = plan;
        }
        return plan;
    }

    private static Plan extendPlan(Plan plan, Leg leg, Variant variant, Scenario scenario) {
        Choices choices = Choices.resolve(leg.bound.getWitness(), leg.site, scenario.getSites(), variant == Variant.DIRECT);
        IntPredicate isFault = variable -> scenario.getGraph().findDeathCounter(variable) == null;
        IntList shared = IntArrayList.toList(choices.sharedFaults().intStream().filter(isFault));
        // If the spans named different faults, the bound knows one that acts in all of them.
        if (variant == Variant.SHARED && leg.bound.getSharedCount() == 1 && shared.size() > 1) {
            shared = IntArrayList.toList(Arrays.stream(Bits.listIndexes(leg.bound.getSharedFaults())).filter(isFault).limit(1));
        }
        List<TestResult> assumptions = new ArrayList<>(plan.assumptions);
        for (TestResult assumption : choices.assumptions()) {
            if (assumption.result() || assumption.test() instanceof Child.AttributeTest || leg.isNeeded.test(assumption.test())) {
                assumptions.add(assumption);
            }
        }
        return new Plan(
                unionFaults(unionFaults(plan.faults, choices.drops()), shared),
                assumptions,
                Stream.concat(plan.refusals.stream(), choices.refusals().stream()).toList());
    }
}
