package org.ldfi.lineage;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.AttemptAddress;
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

    /** Starts the {@code group} of the root of a run on real services, whose attempts are named by the proxies. The instance of each of the client's steps follows, after a space. */
    public static final String PROXIED_GROUP = "(proxied)";

    private static final Set<FaultKind> INSTANCE_KINDS = Set.of(FaultKind.CRASH, FaultKind.HANG, FaultKind.OUTAGE);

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
        List<String> groupWords =
                List.of(Objects.requireNonNullElse(root.getGroup(), "").strip().split(" ", -1));
        boolean isProxied = groupWords.get(0).equals(PROXIED_GROUP);
        List<String> entryInstances = groupWords.subList(1, groupWords.size());
        Deque<Visit> queue = new ArrayDeque<>();
        queue.add(new Visit(root, "", null));
        while (!queue.isEmpty()) {
            Visit visit = queue.remove();
            String pathPrefix = visit.pathPrefix();
            String instance = visit.instance();
            if (visit.node().getKind() instanceof SpanKind.Rpc rpc) {
                String path = pathPrefix + visit.node().getName();
                String caller = instance == null ? findRootCaller(visit.node()) : instance;
                AttemptAddress address = createAddress(path, caller, rpc);
                for (FaultKind kind : kinds) {
                    if (!isProxied
                            || (offersKind(visit.node().getName(), rpc.instance(), kind)
                                    && !cutsClient(entryInstances, rpc.instance(), kind))) {
                        visitSubjects(
                                kind,
                                visit,
                                rpc,
                                path,
                                address,
                                subject -> visitor.accept(visit.node(), new Fault(kind, subject)));
                    }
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
            FaultKind kind,
            Visit attempt,
            SpanKind.Rpc rpc,
            String path,
            AttemptAddress address,
            Consumer<String> visitor) {
        switch (kind) {
            case CRASH_MID_RESPONSE ->
                attempt.node().getChildren().forEach(handler -> visitCuts(handler, path, visitor));
            case STATUS ->
                FaultKind.OFFERED_STATUSES.forEach(status -> visitor.accept(path + FaultKind.STEP_SEPARATOR + status));
            case CRASH_DURING -> {
                if (attempt.node().getChildren().stream().anyMatch(handler -> !isTruncated(handler))) {
                    visitor.accept(path);
                }
            }
            case CRASH_BEFORE -> {
                for (TraceNode handler : attempt.node().getChildren()) {
                    listSteps(handler)
                            .forEach(step -> visitor.accept(path + FaultKind.STEP_SEPARATOR + step.getName()));
                }
            }
            default -> {
                String subject = kind.getSelector().findSubject(address);
                if (subject != null
                        && (kind != FaultKind.SERVICE_DELAY || rpc.destination().serviceDelayMs() > 0)) {
                    visitor.accept(subject);
                }
            }
        }
    }

    /** Returns the address of an attempt. {@code callerInstance} is null for the client. */
    static AttemptAddress createAddress(@Nullable String path, @Nullable String callerInstance, SpanKind.Rpc rpc) {
        return new AttemptAddress(
                path,
                rpc.instance(),
                SpanNames.getServiceName(rpc.instance()),
                callerInstance == null ? null : getLink(callerInstance, rpc.instance()),
                rpc.destination().zone(),
                rpc.destination().host());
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

    /** Returns the name of the messages in one direction of the HTTP calls to {@code instance} that outlive runs. */
    public static String formatStreamName(String instance, boolean isFromCaller) {
        return instance + (isFromCaller ? ".http.send" : ".http.receive");
    }

    /** Returns the name of what the plain TCP service {@code instance} sends in a run without a command of that run. */
    public static String formatDeliveryName(String instance) {
        return formatByteStreamName(instance) + ".receive";
    }

    /** Returns the start of the names of the calls to {@code instance}, whose protocol is plain TCP. */
    public static String formatByteStreamName(String instance) {
        return instance + ".tcp";
    }

    /** Returns whether a fault of {@code kind} in {@code instance} fails the client's own request, which no service can prevent. */
    private static boolean cutsClient(List<String> entryInstances, String instance, FaultKind kind) {
        if (entryInstances.isEmpty()) {
            return false;
        }
        String lastInstance = entryInstances.get(entryInstances.size() - 1);
        return kind == FaultKind.OUTAGE
                ? SpanNames.getServiceName(lastInstance).equals(SpanNames.getServiceName(instance))
                : (kind == FaultKind.CRASH || kind.isMidRunCrash()) && lastInstance.equals(instance);
    }

    /**
     * Returns whether a proxy's attempt {@code name} offers {@code kind}. A message has no status and no headers, and one without
     * a reply offers only the faults of its direction. Within an HTTP response, the loss of a message is a stall.
     */
    private static boolean offersKind(String name, String instance, FaultKind kind) {
        boolean endsConnection = kind == FaultKind.CRASH_DURING || kind == FaultKind.RESET;
        if (INSTANCE_KINDS.contains(kind) || !name.startsWith(instance)) {
            return true;
        } else if (name.startsWith(formatWebSocketName(instance, true))
                || name.startsWith(formatStreamName(instance, true))) {
            return kind == FaultKind.DROP_REQUEST;
        } else if (name.startsWith(formatStreamName(instance, false))) {
            return endsConnection || kind == FaultKind.STALL_RESPONSE;
        }
        boolean hasRequest = !name.startsWith(formatWebSocketName(instance, false))
                && !name.startsWith(formatDeliveryName(instance));
        return endsConnection || kind == FaultKind.DROP_RESPONSE || (hasRequest && kind == FaultKind.DROP_REQUEST);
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
