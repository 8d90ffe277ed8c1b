package org.ldfi.targets.services.proxy;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.http.HttpObject;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Everything that the proxy sends on one connection or stream of a caller. A fault can hold it back or silence it. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes its channel, which channelInactive handles.
final class CallerOutput {
    private static final int MAX_HELD_PART_COUNT = 256;

    private final InstanceProxy instance;
    private final Channel caller;
    private ChannelFuture lastWrite;

    /** The writes that wait for {@link #releaseHeld}, or null if none must wait. */
    private @Nullable List<Runnable> heldActions;

    /** TCP delivers in order, so nothing can follow a lost message. The run closes the connection when it ends. */
    private @Nullable Run silencingRun;

    CallerOutput(InstanceProxy instance, Channel caller) {
        this.instance = instance;
        this.caller = caller;
        this.lastWrite = caller.newSucceededFuture();
    }

    @Nullable
    Run getSilencingRun() {
        return silencingRun;
    }

    /** Returns whether the proxy may read more from the instance without buffering it beyond a bound. */
    boolean canAcceptMore() {
        return heldActions != null
                ? heldActions.size() < MAX_HELD_PART_COUNT
                : caller.isWritable() || !caller.isActive() || silencingRun != null;
    }

    /** Returns whether a part that is written now is passed to the caller at once. */
    boolean isTransparent() {
        return heldActions == null && isDelivering();
    }

    void discardOutput(Run run) {
        silencingRun = run;
        run.addHungConnectionCloser(() -> Channels.closeAbruptly(caller));
    }

    /** Holds back all output until {@link #releaseHeld}. */
    void hold(Run run) {
        heldActions = new ArrayList<>();
        closeWithRun(run);
    }

    void releaseHeld() {
        List<Runnable> actions = heldActions;
        heldActions = null;
        if (actions != null) {
            actions.forEach(Runnable::run);
            caller.flush();
        }
    }

    /** Writes {@code part} without a flush. {@code onDelivery} runs if and when the part is passed to the caller. */
    void writePart(HttpObject part, Runnable onDelivery) {
        if (heldActions != null) {
            heldActions.add(() -> writePart(part, onDelivery));
        } else if (isDelivering()) {
            onDelivery.run();
            lastWrite = caller.write(part);
        } else {
            ReferenceCountUtil.release(part);
        }
    }

    /** Runs {@code closer} once the earlier parts are sent, unless the caller must learn nothing. */
    void endOutput(Runnable closer, Runnable onDelivery) {
        if (heldActions != null) {
            heldActions.add(() -> endOutput(closer, onDelivery));
        } else if (isDelivering()) {
            onDelivery.run();
            caller.flush();
            lastWrite.addListener(sent -> closer.run());
        }
    }

    /** Ends the connection as {@code action} requires, once flow control has let the earlier parts pass. */
    void endConnection(Run run, Injection.Action action) {
        caller.flush();
        if (!lastWrite.isDone()) {
            silencingRun = run;
            closeWithRun(run);
        }
        lastWrite.addListener(sent -> instance.endConnection(run, action, caller));
    }

    private boolean isDelivering() {
        return caller.isActive() && silencingRun == null && !instance.isDown();
    }

    private void closeWithRun(Run run) {
        run.addConnectionCloser(() -> Channels.closeAbruptly(caller));
    }
}
