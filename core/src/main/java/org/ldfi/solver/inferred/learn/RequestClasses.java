package org.ldfi.solver.inferred.learn;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Invocation;
import org.ldfi.model.Request;
import org.ldfi.model.Results;
import org.ldfi.model.Stub;
import org.ldfi.solver.RequestGroups;
import org.ldfi.solver.inferred.model.Script;
import org.ldfi.solver.inferred.model.Site;
import org.ldfi.solver.inferred.model.Trace;

/**
 * Sorts the requests into classes under which the client sends the same messages, and runs each class once without a fault.
 * The first sorting is a guess. {@link Conformance} tests every request against its class, and moves those that differ.
 */
final class RequestClasses implements Stage {
    /** Up to this many distinct requests, each has a class of its own. */
    private static final int MAX_UNMERGED_COUNT = 8;

    private final Knowledge knowledge;
    private final RequestGroups groups;
    private final List<RequestClass> classes = new ArrayList<>();
    private int startedCount;
    private boolean isSorted;

    /** {@code groups} holds numbers of {@link RequestGroups}. The first is the client's own request. */
    record RequestClass(Site client, BitSet groups) {}

    RequestClasses(Knowledge knowledge) {
        this.knowledge = knowledge;
        groups = new RequestGroups(knowledge.options);
        addClass(List.of(0));
    }

    List<RequestClass> getClasses() {
        return classes;
    }

    Request getRequest(int group) {
        return groups.getFirstRequest(group);
    }

    BitSet expandGroups(BitSet members) {
        return groups.expandGroups(members);
    }

    int getGroupCount() {
        return groups.getGroupCount();
    }

    /** Returns the whole run of {@code request}, which must be the first of its group. */
    Script createRun(Request request, FaultSet faults) {
        int group = groups.findGroup(request);
        return Script.ofWholeRun(
                classes.stream()
                        .filter(each -> each.groups().get(group))
                        .findFirst()
                        .orElseThrow()
                        .client(),
                request,
                faults);
    }

    @Override
    public void planQueries(Round round) {
        if (startedCount > 0 && !isSorted) {
            isSorted = true;
            sortRequests(round);
        }
        for (; startedCount < classes.size(); startedCount++) {
            Site client = classes.get(startedCount).client();
            knowledge.addRecording(round, Script.ofWholeRun(client, client.getRequest(), FaultSet.EMPTY), trace -> {
                if (!trace.value().equals(Results.PASS)) {
                    throw new ModelException("a run without a fault fails");
                }
                knowledge.discoverHandlers(client, trace);
            });
        }
    }

    /** Runs the client for each request with its calls refused, which needs no recorded response. */
    private void sortRequests(Round round) {
        if (groups.getGroupCount() <= MAX_UNMERGED_COUNT) {
            for (int group = 1; group < groups.getGroupCount(); group++) {
                addClass(List.of(group));
            }
            return;
        }
        Site client = classes.get(0).client();
        HandlerRecord record = knowledge.getRecord(client);
        Map<String, Stub> refusals = new HashMap<>();
        record.calleesByCall.keySet().forEach(call -> refusals.put(call, Stub.REFUSAL));
        round.addBatch(
                groups.getGroupCount(),
                group -> Query.createRecording(new Script(
                        client,
                        new Invocation(
                                getRequest(group), null, Map.of(), refusals, FaultSet.EMPTY, Invocation.Mode.TRACED),
                        true)),
                group -> 4 * record.estimateSpanCount(0),
                Round.ALL_REPORTS,
                reports -> {
                    Map<Object, List<Integer>> parts = new LinkedHashMap<>();
                    reports.forEach((group, report) -> parts.computeIfAbsent(
                                    describeMessages(report.trace()), key -> new ArrayList<>())
                            .add(group));
                    List<List<Integer>> members = List.copyOf(parts.values());
                    members.get(0).forEach(classes.get(0).groups()::set);
                    members.subList(1, members.size()).forEach(this::addClass);
                });
    }

    /** Returns a key that is equal for traces with equal requests, routing and result. */
    static Object describeMessages(Trace trace) {
        return List.of(
                trace.value(),
                trace.attempts().stream()
                        .map(attempt -> List.of(attempt.name(), attempt.instance(), attempt.input()))
                        .toList());
    }

    /** Makes a new class of {@code members}, which leave their former class. */
    void addClass(List<Integer> members) {
        BitSet moved = new BitSet();
        members.forEach(moved::set);
        classes.forEach(each -> each.groups().andNot(moved));
        classes.add(new RequestClass(knowledge.addClient(getRequest(moved.nextSetBit(0))), moved));
    }
}
