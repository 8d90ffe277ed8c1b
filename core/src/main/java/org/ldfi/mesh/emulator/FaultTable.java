package org.ldfi.mesh.emulator;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.ldfi.mesh.service.CrashPoints;
import org.ldfi.mesh.service.RequestMessage;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultEffect;
import org.ldfi.model.FaultKind;
import org.ldfi.model.FaultSet;
import org.ldfi.model.OfferedKinds;

/** The faults of one run. Attempt paths are matched in a trie, segment by segment, so no path is ever built. */
final class FaultTable {

    private final Map<String, Long> crashTimesMs = new HashMap<>();
    private final FaultSet nonPathFaults;
    private final Int2ObjectMap<PathNode> nodesByAttemptId = new Int2ObjectOpenHashMap<>();

    private static final class PathNode {
        private final Map<String, PathNode> children = new HashMap<>();
        private final Set<String> crashStepNames = new HashSet<>();
        private final Set<FaultEffect> effects = EnumSet.noneOf(FaultEffect.class);
    }

    FaultTable(FaultSet faults, OfferedKinds offeredKinds) {
        nonPathFaults = faults.withoutPathFaults();
        PathNode root = new PathNode();
        nodesByAttemptId.put(RequestMessage.NO_ATTEMPT, root);
        for (Fault fault : faults.faults()) {
            if (offeredKinds.checkKind(fault.kind()).isOnAttempt()) {
                PathNode node = insertPath(root, fault.getLocation());
                if (fault.kind() == FaultKind.CRASH_BEFORE) {
                    node.crashStepNames.add(fault.getParameter());
                } else {
                    node.effects.add(fault.kind().getEffect());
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

    /** Returns whether a fault with {@code effect} selects the attempt of {@code request}. */
    boolean hasEffect(FaultEffect effect, RequestMessage request) {
        PathNode node = nodesByAttemptId.get(request.attemptId());
        return (node != null && node.effects.contains(effect))
                || (nonPathFaults.hasEffect(effect) && nonPathFaults.hasEffect(effect, request.getAddress()));
    }

    CrashPoints getCrashPoints(int attemptId) {
        PathNode node = nodesByAttemptId.get(attemptId);
        return node == null
                ? CrashPoints.NONE
                : new CrashPoints(node.effects.contains(FaultEffect.CALLEE_CRASH), node.crashStepNames);
    }

    void recordMidRunCrash(String instanceName, long timeMs) {
        crashTimesMs.putIfAbsent(instanceName, timeMs);
    }

    /** Returns whether the instance is down when {@code request} arrives at {@code timeMs}. */
    boolean isRefused(RequestMessage request, long timeMs) {
        Long crashTimeMs = crashTimesMs.get(request.getInstanceName());
        return (crashTimeMs != null && crashTimeMs < timeMs) || hasEffect(FaultEffect.REFUSED, request);
    }

    FaultSet getNonPathFaults() {
        return nonPathFaults;
    }
}
