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
    private final TreeMap<String, BulkheadPlan.GuardedCall> undecidedCallsByPath = new TreeMap<>();
    private final Map<String, List<Activity>> admittedCallsByName = new HashMap<>();

    void registerAttempt(RequestMessage request) {
        requestsByAttemptId.put(request.attemptId(), request);
    }

    void enqueueCall(BulkheadPlan.GuardedCall call, String stepName) {
        StringBuilder path = new StringBuilder(stepName);
        for (RequestMessage request = requestsByAttemptId.get(call.scope.attemptId());
                request != null;
                request = requestsByAttemptId.get(request.callerAttemptId())) {
            path.insert(0, request.getAttemptName() + "/");
        }
        undecidedCallsByPath.put(path.toString(), call);
    }

    /**
     * Admits or rejects the undecided call with the smallest path. No event of the current time may be pending.
     *
     * @return false if no call is undecided
     */
    public boolean decideNextCall() {
        Map.Entry<String, BulkheadPlan.GuardedCall> next = undecidedCallsByPath.pollFirstEntry();
        if (next == null) {
            return false;
        }
        BulkheadPlan.GuardedCall call = next.getValue();
        List<Activity> openCalls =
                admittedCallsByName.computeIfAbsent(call.getKind().key(), name -> new ArrayList<>());
        openCalls.removeIf(admitted -> admitted.isFinished() || !admitted.scope.isAlive());
        boolean isAdmitted = openCalls.size() < call.getKind().maxConcurrentCalls();
        if (isAdmitted) {
            openCalls.add(call);
        }
        call.applyDecision(isAdmitted);
        return true;
    }
}
