package org.ldfi.solver.inferred.coverage;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntToLongFunction;
import org.ldfi.lineage.InjectionPoints;
import org.ldfi.lineage.SpanNames;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultKind;
import org.ldfi.model.Invocation;
import org.ldfi.model.Stub;
import org.ldfi.solver.inferred.model.Digests;
import org.ldfi.solver.inferred.model.Site;
import org.ldfi.solver.inferred.model.Step;
import org.ldfi.solver.inferred.model.Values;

/**
 * One way in which an attempt can end.
 *
 * @param maxDurationMs for each number of shared faults, the longest that the attempt takes without a drop
 */
record Choice(Stub stub, String value, boolean isNormal, Cost cost, IntToLongFunction maxDurationMs, long digest) {
    /** Lists the choices of {@code step} with the request {@code input}, and adds their faults to {@code sharedFaults}. */
    static List<Choice> listChoices(CoveragePlan plan, Site site, Step step, String input, BitSet sharedFaults) {
        Site child = site.getChild(step.callName(), input);
        SiteSummary callee = plan.getSummary(child);
        String instance = Objects.requireNonNull(site.getInstancesByAttempt().get(step.name()));
        long roundTripMs = 2 * step.latencyMs();
        BitSet crashes = plan.internFaults(
                new Fault(FaultKind.CRASH, instance), new Fault(FaultKind.OUTAGE, SpanNames.getServiceName(instance)));
        Invocation.Callee caller = site.getCallee();
        BitSet partitions = caller == null
                ? new BitSet()
                : plan.internFaults(
                        new Fault(FaultKind.PARTITION, InjectionPoints.getLink(caller.instance(), instance)));
        List<Choice> choices = new ArrayList<>();
        for (Map.Entry<String, Cost> entry : callee.costsByValue.entrySet()) {
            Cost cost = entry.getValue().combineCost(Cost.ofAbsence(crashes), plan.getMaxFaults());
            if (cost != null) {
                choices.add(createChoice(
                        Values.createStub(entry.getKey()),
                        site.listChildren(step.callName()).stream()
                                .allMatch(each ->
                                        entry.getKey().equals(each.getHandler().findNormalValue())),
                        cost,
                        count -> Math.min(step.timeoutMs(), roundTripMs + callee.maxDurationsMs[count])));
            }
        }
        if (!crashes.isEmpty()) {
            choices.add(createChoice(Stub.REFUSAL, false, Cost.ofShared(crashes, 1), count -> roundTripMs));
        }

        Cost timeoutCost = Cost.ONE_DROP;
        if (!partitions.isEmpty()) {
            timeoutCost = timeoutCost.unionCost(Cost.ofShared(partitions, 1));
        }
        // A callee that is slow through a drop costs no less than a drop of the attempt itself.
        for (int count = 0; count <= plan.getMaxFaults(); count++) {
            if (roundTripMs + callee.maxDurationsMs[count] > step.timeoutMs()) {
                timeoutCost = timeoutCost.unionCost(Cost.ofShared(callee.sharedFaults, count));
                break;
            }
        }
        choices.add(createChoice(Stub.DROP, false, timeoutCost, count -> step.timeoutMs()));
        sharedFaults.or(crashes);
        sharedFaults.or(partitions);
        sharedFaults.or(callee.sharedFaults);
        return choices;
    }

    private static Choice createChoice(Stub stub, boolean isNormal, Cost cost, IntToLongFunction maxDurationMs) {
        String value = Values.getValue(stub);
        return new Choice(
                stub,
                value,
                isNormal,
                cost,
                maxDurationMs,
                Digests.mixString(stub.action().ordinal() + 1L, value));
    }
}
