package org.ldfi.lineage;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultKind;
import org.ldfi.model.Results;
import org.ldfi.model.SpanKind;
import org.ldfi.model.TraceNode;

/**
 * The faults that a run reached. Adding any other fault to the run's set must leave the run unchanged: the oracle and
 * the whole-run search rely on that alone, for every kind of fault.
 */
public final class InjectionPoints {
    private static final String STEP_RANGE_PREFIX = "(steps-";

    private static final String CALLER_GROUP_PREFIX = "(caller) ";

    private static final String MESSAGES_GROUP_PREFIX = "(messages) ";

    private record Visit(
            TraceNode node, String pathPrefix, @Nullable String instance) {}

    private InjectionPoints() {}

    /** Returns the points of every kind under {@code root} that {@code isInScope} accepts. */
    public static Set<Fault> collectPoints(TraceNode root, Predicate<Fault> isInScope) {
        return collectPoints(root, List.of(FaultKind.values()), isInScope);
    }

    /** Returns the points of {@code kinds} that {@code isInScope} accepts, in breadth-first order. */
    public static Set<Fault> collectPoints(TraceNode root, Collection<FaultKind> kinds, Predicate<Fault> isInScope) {
        Set<Fault> points = new LinkedHashSet<>();
        visitPoints(root, kinds, (attempt, point) -> points.add(point));
        points.removeIf(isInScope.negate());
        return points;
    }

    /** Calls {@code visitor} with each attempt under {@code root} and each of its points, in breadth-first order. */
    public static void visitPoints(TraceNode root, Collection<FaultKind> kinds, BiConsumer<TraceNode, Fault> visitor) {
        Deque<Visit> queue = new ArrayDeque<>();
        queue.add(new Visit(root, "", null));
        while (!queue.isEmpty()) {
            Visit visit = queue.remove();
            String pathPrefix = visit.pathPrefix();
            String instance = visit.instance();
            if (visit.node().getKind() instanceof SpanKind.Rpc rpc) {
                String path = pathPrefix + visit.node().getName();
                for (FaultKind kind : kinds) {
                    visitSubjects(
                            kind, visit, rpc, path, subject -> visitor.accept(visit.node(), new Fault(kind, subject)));
                }
                pathPrefix = path + "/";
                instance = rpc.instance();
            }
            for (TraceNode child : visit.node().getChildren()) {
                queue.add(new Visit(child, pathPrefix, instance));
            }
        }
    }

    private static void visitSubjects(
            FaultKind kind, Visit attempt, SpanKind.Rpc rpc, String path, Consumer<String> visitor) {
        switch (kind) {
            case CRASH, HANG -> visitor.accept(rpc.instance());
            case DROP_REQUEST -> {
                if (!isOneWayMessage(attempt.node(), rpc, false)) {
                    visitor.accept(path);
                }
            }
            case DROP_RESPONSE, RESET -> {
                if (!isOneWayMessage(attempt.node(), rpc, true)
                        && !(kind == FaultKind.DROP_RESPONSE && isStreamMessage(attempt.node(), rpc, false))) {
                    visitor.accept(path);
                }
            }
            case ERROR, DELAY_REQUEST, DELAY_RESPONSE, STALL_RESPONSE -> {
                if (!isByteStream(attempt.node(), rpc)
                        || (kind == FaultKind.STALL_RESPONSE && isStreamMessage(attempt.node(), rpc, false))) {
                    visitor.accept(path);
                }
            }
            case CRASH_MID_RESPONSE ->
                attempt.node().getChildren().forEach(handler -> visitCuts(handler, path, visitor));
            case STATUS -> {
                if (!isByteStream(attempt.node(), rpc)) {
                    FaultKind.OFFERED_STATUSES.forEach(
                            status -> visitor.accept(path + FaultKind.STEP_SEPARATOR + status));
                }
            }
            case OUTAGE -> visitor.accept(SpanNames.getServiceName(rpc.instance()));
            case PARTITION -> {
                String caller = attempt.instance() == null ? findRootCaller(attempt.node()) : attempt.instance();
                if (caller != null) {
                    visitor.accept(getLink(caller, rpc.instance()));
                }
            }
            case CRASH_DURING -> {
                if (!isOneWayMessage(attempt.node(), rpc, true)
                        && attempt.node().getChildren().stream().anyMatch(handler -> !isTruncated(handler))) {
                    visitor.accept(path);
                }
            }
            case CRASH_BEFORE -> {
                for (TraceNode handler : attempt.node().getChildren()) {
                    listSteps(handler)
                            .forEach(step -> visitor.accept(path + FaultKind.STEP_SEPARATOR + step.getName()));
                }
            }
        }
    }

    /** A cut after the first message is {@code crash-during}, and a cut after the last would lose no message. */
    private static void visitCuts(TraceNode handler, String path, Consumer<String> visitor) {
        String group = handler.getGroup();
        if (group != null && group.startsWith(MESSAGES_GROUP_PREFIX)) {
            visitor.accept(path + FaultKind.STEP_SEPARATOR + FaultKind.HALF_MESSAGE);
            int messageCount = Integer.parseInt(group.substring(MESSAGES_GROUP_PREFIX.length()));
            for (int sentCount = 2; sentCount < messageCount; sentCount++) {
                visitor.accept(path + FaultKind.STEP_SEPARATOR + sentCount);
            }
        }
    }

    /** Returns the {@code group} of a real handler whose response has {@code messageCount} messages; null for 0. */
    public static @Nullable String formatMessagesGroup(int messageCount) {
        return messageCount == 0
                ? null
                : MESSAGES_GROUP_PREFIX + Math.min(messageCount, FaultKind.MAX_CUT_MESSAGE_COUNT + 1);
    }

    /** Returns the name of the WebSocket messages that callers send to {@code instance}, or receive from it. */
    public static String formatWebSocketName(String instance, boolean isFromCaller) {
        return instance + (isFromCaller ? ".ws.send" : ".ws.receive");
    }

    /** A message offers the faults of a request if it is from the caller, and otherwise those of a response. */
    private static boolean isOneWayMessage(TraceNode attempt, SpanKind.Rpc rpc, boolean isFromCaller) {
        return attempt.getName().startsWith(formatWebSocketName(rpc.instance(), isFromCaller))
                || isStreamMessage(attempt, rpc, isFromCaller)
                || (!isFromCaller && attempt.getName().startsWith(formatDeliveryName(rpc.instance()) + "@"));
    }

    /** Returns the name of the messages in one direction of the HTTP calls to {@code instance} that outlive runs. */
    public static String formatStreamName(String instance, boolean isFromCaller) {
        return instance + (isFromCaller ? ".http.send" : ".http.receive");
    }

    /** Such a message from the instance is part of a response, so its loss is {@code stall-response}, and no drop. */
    private static boolean isStreamMessage(TraceNode attempt, SpanKind.Rpc rpc, boolean isFromCaller) {
        return attempt.getName().startsWith(formatStreamName(rpc.instance(), isFromCaller) + "@");
    }

    /** Returns the name of what the plain TCP service {@code instance} sends in a run without a command of that run. */
    public static String formatDeliveryName(String instance) {
        return formatByteStreamName(instance) + ".receive";
    }

    /** Returns the start of the names of the calls to {@code instance}, whose protocol is plain TCP. */
    public static String formatByteStreamName(String instance) {
        return instance + ".tcp";
    }

    /** A byte stream has no statuses and no response headers. */
    private static boolean isByteStream(TraceNode attempt, SpanKind.Rpc rpc) {
        return attempt.getName().startsWith(formatByteStreamName(rpc.instance()))
                || isOneWayMessage(attempt, rpc, true)
                || isOneWayMessage(attempt, rpc, false);
    }

    /**
     * Returns the {@code group} of an attempt that is directly under the root and was sent by {@code instance}. The
     * root span of real services includes the handler of the entry service, which has no span of its own.
     */
    public static String formatCallerGroup(String instance) {
        return CALLER_GROUP_PREFIX + instance;
    }

    /** Returns the instance that {@link #formatCallerGroup} recorded on {@code attempt}, or null. */
    static @Nullable String findRootCaller(TraceNode attempt) {
        String group = attempt.getGroup();
        return group != null && group.startsWith(CALLER_GROUP_PREFIX)
                ? group.substring(CALLER_GROUP_PREFIX.length())
                : null;
    }

    /** Returns the subject of the partition that drops the requests between two instances. */
    public static String getLink(String callerInstance, String calleeInstance) {
        return SpanNames.getServiceName(callerInstance)
                + FaultKind.LINK_SEPARATOR
                + SpanNames.getServiceName(calleeInstance);
    }

    /** Returns the steps that {@code handler} started: its internal children, with each range replaced by its own. */
    public static List<TraceNode> listSteps(TraceNode handler) {
        List<TraceNode> steps = new ArrayList<>();
        Deque<TraceNode> queue = new ArrayDeque<>(handler.getChildren());
        while (!queue.isEmpty()) {
            TraceNode node = queue.remove();
            if (node.getKind() instanceof SpanKind.Internal) {
                if (isStepRange(node.getName())) {
                    queue.addAll(node.getChildren());
                } else {
                    steps.add(node);
                }
            }
        }
        return steps;
    }

    /** Returns whether an internal span with {@code name}, under a handler, only nests a range of its steps. */
    public static boolean isStepRange(String name) {
        return name.startsWith(STEP_RANGE_PREFIX);
    }

    /** Returns whether {@code node} stands for a span that was open when its instance died. */
    public static boolean isTruncated(TraceNode node) {
        return node.getResult().equals(Results.CRASHED);
    }
}
