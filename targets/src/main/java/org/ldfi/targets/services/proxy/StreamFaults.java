package org.ldfi.targets.services.proxy;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.InjectionPoints;

/**
 * Watches an HTTP exchange that may outlive runs. If it is a {@linkplain TrafficProfile#isStanding standing} call, each of its
 * messages is an attempt of the run in which it passes, as on a WebSocket. Otherwise its bodies go to {@link BackgroundBodies}.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A timer has no result.
final class StreamFaults extends ConnectionFaults {
    /** A call that precedes all requests is standing once it has been open for this long. */
    private static final long IDLE_OPEN_MS = 1000;
    /** A stream is standing once its run has had no other event for this long. */
    private static final Duration RUN_OPEN_TIME = Duration.ofSeconds(2);
    /** A long poll is sent again within this time of its response. */
    private static final long REOPEN_MS = 5000;

    private final HttpRelay relay;
    private final TrafficProfile traffic;
    private final String callName;
    /** The attempt that has opened the call, or null. */
    private final @Nullable Attempt attempt;

    private final Direction request;
    private final Promise<Void> endFuture;
    private final long startNanos = System.nanoTime();
    private @Nullable Direction response;
    private boolean isSuccess;

    /** The body of the request or of the response. */
    private static final class Direction {
        private final @Nullable MessageFramer framer;
        private final boolean hasLength;
        private final StringBuilder sample = new StringBuilder();
        /** The run in which the latest bytes passed. */
        private @Nullable Run run;

        Direction(HttpMessage head) {
            framer = BodyFramers.createFramer(head.headers());
            hasLength = HttpUtil.isContentLengthSet(head);
        }
    }

    private StreamFaults(HttpRelay relay, Exchange exchange, String callName) {
        super(relay.instance, relay.caller);
        this.relay = relay;
        this.traffic = instance.route.naming().getTraffic();
        this.callName = callName;
        this.attempt = exchange.decision.attempt();
        this.request = new Direction(exchange.request);
        this.endFuture = instance.eventLoop.newPromise();
        instance.addConnection(this, endFuture);
    }

    /** Returns the watcher of {@code exchange}, which has just begun, or null if it needs none. */
    static @Nullable StreamFaults watchExchange(HttpRelay relay, Exchange exchange) {
        Attempt attempt = exchange.decision.attempt();
        if (attempt != null && !attempt.position.path().isEmpty()) {
            return relay.instance.route.naming().getTraffic().isStanding(attempt.position.callName())
                    ? new StreamFaults(relay, exchange, attempt.position.callName())
                    : null;
        }
        String callName = exchange.decision.untracedName();
        if (callName == null) {
            return null;
        }
        relay.instance.recordUntracedCall(callName);
        StreamFaults stream = new StreamFaults(relay, exchange, callName);
        stream.beginUntracedCall();
        return stream;
    }

    /**
     * Marks the call of {@code exchange}, whose response is a stream, as standing if it outlives its run. It is left alone if a fault may
     * keep it from ending: one applies to it or below it, or the run has faults and such a stream has ended before.
     */
    static void watchOpenStream(InstanceProxy instance, Exchange exchange, Attempt attempt) {
        Run run = attempt.run;
        TrafficProfile traffic = instance.route.naming().getTraffic();
        if (exchange.isResponseEnded
                || !instance.registry.isActive(run)
                || attempt.containsFault()
                || (run.plan.faults().size() > 0
                        && (attempt.position.path().isEmpty() || traffic.mayBeFinite(attempt.position.callName())))) {
            return;
        }
        if (run.getIdleTime().compareTo(RUN_OPEN_TIME) < 0 || run.hasOpenStep()) {
            instance.eventLoop.schedule(
                    () -> watchOpenStream(instance, exchange, attempt),
                    StandingConnections.QUIET_MS,
                    TimeUnit.MILLISECONDS);
        } else {
            traffic.markStanding(attempt.position.callName());
            endAttempt(attempt);
        }
    }

    private static void endAttempt(Attempt attempt) {
        attempt.recordHandlerEnd(HttpResponseStatus.OK.codeAsText().toString());
        if (attempt.injection.action() == Injection.Action.FORWARD) {
            attempt.recordDelivery();
        }
    }

    private void beginUntracedCall() {
        RunRegistry registry = instance.registry;
        if (traffic.isStanding(callName)) {
            registry.standingCalls.addCall(callName, endFuture);
            instance.standingConnections.addConnection(endFuture, !registry.hasServedRequest());
            instance.standingConnections.recordHandshake();
        } else if (!registry.hasServedRequest()) {
            instance.undecidedCallCount.incrementAndGet();
            Future<?> timer = instance.eventLoop.schedule(
                    () -> {
                        traffic.markStanding(callName);
                        registry.standingCalls.addCall(callName, endFuture);
                        instance.standingConnections.addConnection(endFuture, true);
                    },
                    IDLE_OPEN_MS,
                    TimeUnit.MILLISECONDS);
            timer.addListener(decided -> instance.undecidedCallCount.decrementAndGet());
            endFuture.addListener(ended -> timer.cancel(false));
        }
    }

    /** A call of a run is standing only if its response is a stream. */
    @Override
    boolean isStanding() {
        return traffic.isStanding(callName) && (attempt == null || (isSuccess && isStream()));
    }

    private boolean isStream() {
        return request.framer != null || (response != null && response.framer != null);
    }

    /** Reads a part of the request or of the final response. Returns what arrives of it, and releases the rest. */
    @Nullable
    HttpObject filterPart(HttpObject part, boolean isFromCaller) {
        if (part instanceof HttpResponse head) {
            response = new Direction(head);
            isSuccess = head.status().codeClass() == HttpStatusClass.SUCCESS;
            if (attempt != null && isStanding()) {
                endAttempt(attempt);
            }
        }
        if (!(part instanceof HttpContent content)
                || (attempt != null && !(isStanding() && attempt.injection.equals(Injection.NONE)))) {
            return part;
        }
        ByteBuf bytes = content.content();
        Direction direction = getDirection(isFromCaller);
        int byteCount = bytes.readableBytes();
        boolean wasSilenced = isSilenced();
        if (isStanding()) {
            byteCount = countForwardedBytes(bytes, isFromCaller);
        } else {
            readBytes(bytes.slice(), isFromCaller, null);
        }
        if (part instanceof LastHttpContent) {
            if (!wasSilenced
                    && !direction.sample.isEmpty()
                    && !endMessage(isFromCaller, instance.registry.getExclusiveRun())) {
                byteCount = 0;
            }
            if (!isFromCaller) {
                endResponse();
            }
        }
        if (byteCount == bytes.readableBytes() && (isFromCaller || !isSilenced())) {
            return part;
        }
        HttpObject start = byteCount == 0 ? null : new DefaultHttpContent(bytes.copy(bytes.readerIndex(), byteCount));
        content.release();
        return start;
    }

    /** A body without framing is one message. If it has no length either, it may never end, so each run's bytes are one. */
    @Override
    int readBytes(ByteBuf bytes, boolean isFromCaller, @Nullable Run run) {
        Direction direction = getDirection(isFromCaller);
        MessageFramer framer = direction.framer;
        if (framer == null) {
            boolean isEndless = !direction.hasLength && isStanding() && bytes.isReadable();
            if (isEndless && run != null && run.equals(direction.run)) {
                return bytes.writerIndex();
            }
            direction.run = run;
            MessageContent.appendBytes(direction.sample, bytes);
            return isEndless && !endMessage(isFromCaller, run) ? 0 : bytes.writerIndex();
        }
        while (bytes.isReadable()) {
            int startIndex = bytes.readerIndex();
            boolean endsMessage = framer.readMessage(bytes);
            MessageContent.appendBytes(direction.sample, bytes.slice(startIndex, bytes.readerIndex() - startIndex));
            if (endsMessage && !endMessage(isFromCaller, run)) {
                return startIndex;
            }
        }
        return bytes.writerIndex();
    }

    /** Returns whether the message that has just ended arrives. */
    private boolean endMessage(boolean isFromCaller, @Nullable Run run) {
        StringBuilder buffer = getDirection(isFromCaller).sample;
        String sample = buffer.toString();
        buffer.setLength(0);
        RunRegistry registry = instance.registry;
        boolean hasRunId = containsRunId(sample, registry.getExclusiveRun());
        if (!isStanding()) {
            // A fault changes what a poll of a service's state returns.
            if (isFromCaller || (isSuccess && (hasRunId || !registry.hasServedFaults()))) {
                String prefix = (isFromCaller ? "request " : "response ") + (hasRunId ? "with the id " : "");
                traffic.bodies.addBody(callName, prefix + sample, !registry.hasServedRequest());
            }
            return true;
        }
        // A subscription opens with its request and the present state, whenever its caller connects.
        boolean isHandshake = attempt == null
                && isStream()
                && !hasRunId
                && System.nanoTime() - startNanos < TimeUnit.MILLISECONDS.toNanos(StandingConnections.QUIET_MS);
        String name = InjectionPoints.formatStreamName(instance.route.instance(), isFromCaller);
        return isHandshake || applyInjection(beginMessage(run, name, sample), isFromCaller);
    }

    private void endResponse() {
        endFuture.trySuccess(null);
        if (attempt == null && isStanding() && isSuccess && !isStream() && !instance.registry.hasServedFaults()) {
            long callCount = instance.registry.standingCalls.getTotalCount(callName);
            instance.eventLoop.schedule(
                    () -> {
                        if (instance.registry.standingCalls.getTotalCount(callName) == callCount
                                && !instance.isDown()) {
                            traffic.refuteStanding(callName);
                        }
                    },
                    REOPEN_MS,
                    TimeUnit.MILLISECONDS);
        }
    }

    private Direction getDirection(boolean isFromCaller) {
        return isFromCaller ? request : Objects.requireNonNull(response);
    }

    @Override
    void endConnection(Run run, Injection.Action action) {
        relay.output.endConnection(run, action);
    }

    @Override
    public void handleCallerEnd() {
        if (!endFuture.isDone() && isStanding()) {
            instance.registry.standingCalls.recordAbort(callName);
        }
        endFuture.trySuccess(null);
        super.handleCallerEnd();
    }
}
