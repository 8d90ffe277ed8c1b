package org.ldfi.mesh.emulator;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.ldfi.mesh.service.CrashPoints;
import org.ldfi.mesh.service.RequestMessage;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultKind;
import org.ldfi.model.FaultSet;
import org.ldfi.model.OfferedKinds;

/** The faults of one run. Attempt paths are matched in a trie, segment by segment, so no path is ever built. */
final class FaultTable {
    private static final long BEFORE_RUN_MS = -1;

    private final Map<String, Long> crashTimesMs = new HashMap<>();
    private final Set<String> downServices = new HashSet<>();
    private final Set<String> partitionedLinks = new HashSet<>();
    private final Int2ObjectMap<PathNode> nodesByAttemptId = new Int2ObjectOpenHashMap<>();

    private static final class PathNode {
        private final Map<String, PathNode> children = new HashMap<>();
        private final Set<String> crashStepNames = new HashSet<>();
        private boolean dropsRequest;
        private boolean dropsResponse;
        private boolean crashesAtEnd;
    }

    FaultTable(FaultSet faults) {
        PathNode root = new PathNode();
        nodesByAttemptId.put(RequestMessage.NO_ATTEMPT, root);
        for (Fault fault : faults.faults()) {
            String subject = fault.subject();
            switch (fault.kind()) {
                case CRASH -> crashTimesMs.put(subject, BEFORE_RUN_MS);
                case DROP_REQUEST -> insertPath(root, subject).dropsRequest = true;
                case DROP_RESPONSE -> insertPath(root, subject).dropsResponse = true;
                case OUTAGE -> downServices.add(subject);
                case PARTITION -> partitionedLinks.add(subject);
                case CRASH_DURING -> insertPath(root, subject).crashesAtEnd = true;
                case ERROR, STATUS, DELAY_RESPONSE, STALL_RESPONSE, HANG, CRASH_MID_RESPONSE, DELAY_REQUEST, RESET ->
                    OfferedKinds.EMULATED.checkKind(fault.kind());
                case CRASH_BEFORE -> {
                    int separator = subject.indexOf(FaultKind.STEP_SEPARATOR);
                    if (separator >= 0) {
                        insertPath(root, subject.substring(0, separator))
                                .crashStepNames
                                .add(subject.substring(separator + 1));
                    }
                }
            }
        }
    }

    private static PathNode insertPath(PathNode root, String path) {
        PathNode node = root;
        for (String segment : path.split("/", -1)) {
            node = node.children.computeIfAbsent(segment, key -> new PathNode());
        }
        return node;
    }

    /** Must precede every other query about the attempt. */
    void registerAttempt(RequestMessage request) {
        PathNode parent = nodesByAttemptId.get(request.callerAttemptId());
        PathNode node = parent == null ? null : parent.children.get(request.getAttemptName());
        if (node != null) {
            nodesByAttemptId.put(request.attemptId(), node);
        }
    }

    boolean isRequestDropped(RequestMessage request) {
        PathNode node = nodesByAttemptId.get(request.attemptId());
        return (node != null && node.dropsRequest)
                || partitionedLinks.contains(request.site().getLink());
    }

    boolean isResponseDropped(int attemptId) {
        PathNode node = nodesByAttemptId.get(attemptId);
        return node != null && node.dropsResponse;
    }

    CrashPoints getCrashPoints(int attemptId) {
        PathNode node = nodesByAttemptId.get(attemptId);
        return node == null ? CrashPoints.NONE : new CrashPoints(node.crashesAtEnd, node.crashStepNames);
    }

    void recordMidRunCrash(String instanceName, long timeMs) {
        crashTimesMs.putIfAbsent(instanceName, timeMs);
    }

    /** Returns whether the instance is down when {@code request} arrives at {@code timeMs}. */
    boolean isRefused(RequestMessage request, long timeMs) {
        Long crashTimeMs = crashTimesMs.get(request.getInstanceName());
        return (crashTimeMs != null && crashTimeMs < timeMs)
                || downServices.contains(request.site().getService().name());
    }
}
