package org.ldfi.targets.http.proxy;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.InjectionPoints;

/**
 * Makes the commands on one connection to a plain TCP service attempts. In a known protocol, they depend on the caller's
 * bytes alone. In an unknown one, a command is taken to begin with the caller's first bytes after a reply.
 */
final class ByteStreamFaults extends ConnectionFaults {
    private final CommandFramer framer = new CommandFramer();
    private final CommandNames commandNames = new CommandNames();
    /** The attempts that await a reply, in their order. The next bytes of the instance count as the reply to all. */
    private final List<Attempt> awaitingAttempts = new ArrayList<>();
    /** The run in which the latest command began. A command without a reply does not reach into the next run. */
    private @Nullable Run commandRun;
    /** The name of the latest command, if it belongs to a run and awaits its reply. */
    private @Nullable String pendingCallName;

    private boolean awaitsReply;

    ByteStreamFaults(InstanceProxy instance, Channel caller) {
        super(instance, caller, instance.registry.getExclusiveRun() == null);
        if (instance.route.naming().hasUnknownProtocol()) {
            framer.markUnknown();
        }
    }

    @Override
    int readBytes(ByteBuf bytes, boolean isFromCaller, @Nullable Run run) {
        return isFromCaller ? readCommands(bytes, run) : readReply(bytes, run);
    }

    private int readCommands(ByteBuf bytes, @Nullable Run run) {
        int startIndex = 0;
        while (framer.getDialect() != CommandFramer.Dialect.UNKNOWN && framer.readMessage(bytes)) {
            CommandFramer.Dialect dialect = framer.getDialect();
            String sample = framer.takeSample();
            String command = commandNames.readCommand(dialect, sample);
            if (command != null && !beginCommand(run, command, sample)) {
                return startIndex;
            }
            if (isSilenced()) {
                return bytes.writerIndex();
            }
            startIndex = bytes.readerIndex();
        }
        boolean beginsUnknownCommand = framer.getDialect() == CommandFramer.Dialect.UNKNOWN
                && startIndex < bytes.writerIndex()
                && !(awaitsReply && Objects.equals(run, commandRun));
        return beginsUnknownCommand && !beginCommand(run, CommandNames.UNKNOWN, "") ? startIndex : bytes.writerIndex();
    }

    private int readReply(ByteBuf bytes, @Nullable Run run) {
        framer.readGreeting(bytes);
        if (framer.hasUndecidedBytes()) {
            // The instance has answered bytes that are no whole command of a known protocol. A run without faults shows
            // that first, so that later commands of this service are decided before they arrive.
            instance.route.naming().recordUnknownProtocol();
            framer.markUnknown();
            beginCommand(run, CommandNames.UNKNOWN, "");
        }
        endCommand();
        boolean arrives = awaitingAttempts.stream().allMatch(attempt -> applyInjection(attempt, false));
        awaitingAttempts.clear();
        return arrives ? bytes.writerIndex() : 0;
    }

    /** Returns whether the command arrives. */
    private boolean beginCommand(@Nullable Run run, String command, String sample) {
        endCommand();
        if (!Objects.equals(run, commandRun)) {
            awaitingAttempts.clear();
        }
        commandRun = run;
        awaitsReply = true;
        String callName = InjectionPoints.formatByteStreamName(instance.route.instance());
        Attempt attempt = command.equals(CommandNames.UNKNOWN)
                ? beginAttempt(run, callName, null)
                : beginAttempt(run, callName + "." + command, sample);
        if (attempt != null) {
            awaitingAttempts.add(attempt);
        }
        boolean arrives = applyInjection(attempt, true);
        if (isSilenced()) {
            endCommand();
        }
        return arrives;
    }

    @Override
    void recordPending(Run run, String callName) {
        pendingCallName = callName;
        run.addPendingCommands(callName, 1);
    }

    private void endCommand() {
        if (commandRun != null && pendingCallName != null) {
            commandRun.addPendingCommands(pendingCallName, -1);
        }
        pendingCallName = null;
        awaitsReply = false;
    }

    @Override
    public void handleCallerEnd() {
        endCommand();
        super.handleCallerEnd();
    }
}
