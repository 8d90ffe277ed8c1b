package org.ldfi.solver.finder;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.InjectionPoints;
import org.ldfi.lineage.SpanNames;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultKind;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Results;
import org.ldfi.model.SpanKind;
import org.ldfi.model.TraceNode;

/** An attempt of a trace, or its root, with the injected faults that explain its result. */
final class AttemptNode {
    final TraceNode span;
    final @Nullable AttemptNode parent;
    final int depth;
    final String path;
    final String callName;
    final String instance;
    /** Identifies the attempt and its instance, whichever attempts of its callers enclose it. */
    final long key;
    /** The attempts of its handler, in the order of their starts. */
    final List<AttemptNode> children = new ArrayList<>(0);
    /** Its injection points that are in scope. */
    final List<Fault> points = new ArrayList<>(0);
    /** The indexes of the faults that act on this attempt itself. */
    final BitSet directFaults = new BitSet(0);
    /** The indexes of the faults that probably caused its result, if that is abnormal. */
    final BitSet causingFaults = new BitSet(0);

    private final long callPathHash;
    private final BitSet subtreeFaults = new BitSet(0);

    private AttemptNode(TraceNode span, @Nullable AttemptNode parent, String instance) {
        this.span = span;
        this.parent = parent;
        this.instance = instance;
        depth = parent == null ? 0 : parent.depth + 1;
        path = parent == null ? "" : (depth == 1 ? "" : parent.path + "/") + span.getName();
        callName = SpanNames.getCallName(span.getName());
        callPathHash = parent == null ? 0 : mixHash(parent.callPathHash, callName);
        key = mixHash(mixHash(callPathHash, span.getName()), instance);
    }

    /** Returns the root and all attempts, each after its parent. */
    static List<AttemptNode> listAttempts(
            TraceNode root, FaultSet faults, List<FaultKind> kinds, Predicate<Fault> isInScope) {
        List<AttemptNode> attempts = new ArrayList<>(List.of(new AttemptNode(root, null, "")));
        IdentityHashMap<TraceNode, AttemptNode> attemptsBySpan = new IdentityHashMap<>();
        for (int index = 0; index < attempts.size(); index++) {
            AttemptNode attempt = attempts.get(index);
            attemptsBySpan.put(attempt.span, attempt);
            attempt.addChildren();
            attempts.addAll(attempt.children);
        }
        InjectionPoints.visitPoints(root, kinds, (span, point) -> {
            if (isInScope.test(point)) {
                Objects.requireNonNull(attemptsBySpan.get(span)).points.add(point);
            }
        });
        markDirectFaults(attempts, faults.faults());
        for (int index = attempts.size() - 1; index >= 0; index--) {
            attempts.get(index).attributeResult();
        }
        return attempts;
    }

    boolean isAbnormal() {
        return !Results.isNormal(span.getResult());
    }

    /** Returns whether the result is abnormal, and no other attempt of the same call has a normal one. */
    boolean isUnrecovered() {
        return isAbnormal()
                && (parent == null
                        || parent.children.stream()
                                .noneMatch(other -> other.callName.equals(callName) && !other.isAbnormal()));
    }

    String getService() {
        return SpanNames.getServiceName(instance);
    }

    private void addChildren() {
        List<TraceNode> spans = new ArrayList<>(span.getChildren());
        for (int index = 0; index < spans.size(); index++) {
            TraceNode child = spans.get(index);
            if (child.getKind() instanceof SpanKind.Rpc rpc) {
                children.add(new AttemptNode(child, this, rpc.instance()));
            } else {
                spans.addAll(child.getChildren());
            }
        }
        children.sort(Comparator.comparingLong(child -> child.span.getStartMs()));
    }

    /** A fault on an attempt is matched by its path, because it may remove its own point, as a mid-run crash does. */
    private static void markDirectFaults(List<AttemptNode> attempts, List<Fault> faults) {
        Map<Object, Integer> indexes = new HashMap<>();
        for (int index = 0; index < faults.size(); index++) {
            Fault fault = faults.get(index);
            indexes.put(fault.kind().isOnAttempt() ? fault.getLocation() : fault, index);
        }
        for (AttemptNode attempt : attempts) {
            attempt.markFault(indexes.get(attempt.path));
            attempt.points.forEach(point -> attempt.markFault(indexes.get(point)));
        }
    }

    private void markFault(@Nullable Integer faultIndex) {
        if (faultIndex != null) {
            directFaults.set(faultIndex);
        }
    }

    /** Blames the attempt's own faults, or else its calls that ended abnormally, or else every fault below it. */
    private void attributeResult() {
        subtreeFaults.or(directFaults);
        children.forEach(child -> subtreeFaults.or(child.subtreeFaults));
        causingFaults.or(directFaults);
        if (isAbnormal() && causingFaults.isEmpty()) {
            children.stream()
                    .filter(AttemptNode::isUnrecovered)
                    .forEach(child -> causingFaults.or(child.causingFaults));
            if (causingFaults.isEmpty()) {
                causingFaults.or(subtreeFaults);
            }
        }
    }

    private static long mixHash(long hash, String text) {
        return HashCommon.mix(hash + text.hashCode());
    }
}
