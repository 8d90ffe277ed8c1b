package org.ldfi.mesh.emulator;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.ldfi.mesh.service.RequestMessage;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultSet;

/** The faults of one run. Attempt paths are matched in a trie, segment by segment, so no path is ever built. */
final class FaultTable {
    private final Set<String> crashedInstances = new HashSet<>();
    private final Int2ObjectMap<PathNode> nodesByAttemptId = new Int2ObjectOpenHashMap<>();

    private static final class PathNode {
        final Map<String, PathNode> children = new HashMap<>();
        boolean dropsRequest;
        boolean dropsResponse;
    }

    FaultTable(FaultSet faults) {
        PathNode root = new PathNode();
        nodesByAttemptId.put(RequestMessage.NO_ATTEMPT, root);
        for (Fault fault : faults.faults()) {
            switch (fault.kind()) {
                case CRASH -> crashedInstances.add(fault.subject());
                case DROP_REQUEST -> insertPath(root, fault.subject()).dropsRequest = true;
                case DROP_RESPONSE -> insertPath(root, fault.subject()).dropsResponse = true;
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

    boolean isRequestDropped(int attemptId) {
        PathNode node = nodesByAttemptId.get(attemptId);
        return node != null && node.dropsRequest;
    }

    boolean isResponseDropped(int attemptId) {
        PathNode node = nodesByAttemptId.get(attemptId);
        return node != null && node.dropsResponse;
    }

    boolean isCrashed(String instanceName) {
        return crashedInstances.contains(instanceName);
    }
}
