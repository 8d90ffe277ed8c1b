package org.ldfi.mesh.service;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The bulkheads of one run. It decides simultaneous calls in the order of their paths, whatever the order of their events. */
public final class BulkheadTable {
    private final Int2ObjectMap<RequestMessage> requestsByAttemptId = new Int2ObjectOpenHashMap<>();
    private final List<BulkheadCall> arrivedCalls = new ArrayList<>();
    private final TreeMap<String, BulkheadCall> undecidedCallsByPath = new TreeMap<>();
    private final Map<String, List<BulkheadCall>> admittedCallsByName = new HashMap<>();

    public void registerAttempt(RequestMessage request) {
        requestsByAttemptId.put(request.attemptId(), request);
    }

    public void enqueueCall(BulkheadCall call) {
        arrivedCalls.add(call);
    }

    /** Removes and returns the calls that have arrived, which a host in another process passes to the table that decides. */
    public List<BulkheadCall> takeArrivedCalls() {
        List<BulkheadCall> calls = List.copyOf(arrivedCalls);
        arrivedCalls.clear();
        return calls;
    }

    private String formatPath(BulkheadCall call) {
        StringBuilder path = new StringBuilder(call.getStepName());
        for (RequestMessage request = requestsByAttemptId.get(call.getCallerAttemptId());
                request != null;
                request = requestsByAttemptId.get(request.callerAttemptId())) {
            path.insert(0, request.getAttemptName() + "/");
        }
        return path.toString();
    }

    /**
     * Admits or rejects the undecided call with the smallest path. No event of the current time may be pending.
     *
     * @return false if no call is undecided
     */
    public boolean decideNextCall() {
        if (!arrivedCalls.isEmpty()) {
            takeArrivedCalls().forEach(call -> undecidedCallsByPath.put(formatPath(call), call));
        }
        Map.Entry<String, BulkheadCall> next = undecidedCallsByPath.pollFirstEntry();
        if (next == null) {
            return false;
        }
        BulkheadCall call = next.getValue();
        List<BulkheadCall> openCalls =
                admittedCallsByName.computeIfAbsent(call.getBulkhead().key(), name -> new ArrayList<>());
        openCalls.removeIf(admitted -> !admitted.isOpen());
        boolean isAdmitted = openCalls.size() < call.getBulkhead().maxConcurrentCalls();
        if (isAdmitted) {
            openCalls.add(call);
        }
        call.applyDecision(isAdmitted);
        return true;
    }
}
