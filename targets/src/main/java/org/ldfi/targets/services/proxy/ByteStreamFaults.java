package org.ldfi.targets.services.proxy;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.InjectionPoints;
import org.ldfi.targets.coverage.GapKind;
import org.ldfi.targets.services.proxy.CommandFramer.Dialect;
import org.ldfi.targets.services.proxy.CommandNames.Command;

/**
 * Makes attempts of the commands on one connection to a plain TCP service or one tunnel, and of what the instance delivers without a command of
 * the run. In a known protocol, commands depend on the caller's bytes alone. In another, each turn of the caller is one.
 */
final class ByteStreamFaults extends ConnectionFaults {
    private static final Set<String> TRANSACTION_STARTS = Set.of("begin", "start", "multi");
    private static final Set<String> TRANSACTION_ENDS = Set.of("commit", "end", "rollback", "exec");
    private static final Set<String> SUBSCRIBING_COMMANDS = Set.of("subscribe", "psubscribe", "ssubscribe", "listen");
    /** The Redis commands that consume what they return, so that two equal replies are two deliveries. */
    private static final Pattern CONSUMING_COMMAND = Pattern.compile("pop|move|xread");
    /** The commands whose reply counts what they have changed. */
    private static final Pattern WRITING_COMMAND =
            Pattern.compile("update|insert|delete|merge|.*del|unlink|.rem.*|setnx");
    /** The Redis commands that may wait for a later event. */
    private static final Pattern BLOCKING_COMMAND = Pattern.compile("b.*(pop|move).*|xread.*|wait.*");
    /** The Redis commands, and MySQL's COM_BINLOG_DUMP and COM_BINLOG_DUMP_GTID, whose reply is an endless stream of changes. */
    private static final Pattern STREAMING_COMMAND =
            Pattern.compile("(?is)\\*[0-9]\r\n\\S+\r\n(?:p?sync|monitor)\r\n|...\0[\\x12\\x1e]");

    /** The replies to pings that share a packet with another reply only in some runs. */
    private static final Pattern PING_REPLIES = Pattern.compile("\\A(?:\\+PONG\r\n)++|(?<=\n)(?:\\+PONG\r\n)++\\z");

    /** The parts of one reply follow each other sooner, so later bytes in an unknown protocol are a push. */
    private static final long REPLY_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final CommandFramer framer = new CommandFramer();
    private final CommandNames commandNames = new CommandNames();
    /** The attempts that await a reply, in their order. */
    private final List<Attempt> awaitingAttempts = new ArrayList<>();

    private final String deliveryName;
    private @Nullable ReplyFramer replyFramer;

    /** How many replies may precede that of the first awaiting attempt with a fault. They arrive. */
    private int earlierReplyCount;
    /** The run of the latest attempt. */
    private @Nullable Run attemptRun;
    /** The latest command, if it awaits its reply. */
    private @Nullable Command awaitingCommand;

    /** Whether the idle system repeats the latest command. */
    private boolean isPoll;
    /** Whether that poll has an id, so that its words vary. */
    private boolean hasRandomId;

    /** Whether the user has excluded the latest command, and so its reply. */
    private boolean isExcluded;

    private boolean hasCommand;
    private boolean isStreaming;
    /** Whether the caller has sent only session commands, whose replies are no attempts. */
    private boolean isInHandshake = true;

    private boolean hasAttemptInTransaction;
    /** The run in which the latest command was sent. */
    private @Nullable Run commandRun;
    /** Whether the instance's latest bytes were the whole of a push. */
    private boolean hasEndedPush;

    private long lastReplyNanos;
    private final StandingConnections.Handshake handshake;

    ByteStreamFaults(InstanceProxy instance, Channel caller) {
        super(instance, caller);
        instance.standingConnections.addConnection(caller, instance.registry.getExclusiveRun() == null);
        handshake = instance.standingConnections.beginHandshake(caller);
        instance.hasWebSocket = true;
        deliveryName = InjectionPoints.formatDeliveryName(instance.route.instance());
        if (instance.route.naming().hasUnknownProtocol()) {
            framer.markUnknown();
        }
    }

    @Override
    int readBytes(ByteBuf bytes, boolean isFromCaller, @Nullable Run run) {
        if (!Objects.equals(run, attemptRun)) {
            awaitingAttempts.clear();
            earlierReplyCount = 0;
            attemptRun = null;
            hasAttemptInTransaction = false;
        }
        if (run != null) {
            handshake.endHandshake();
        }
        if (isFromCaller) {
            return readCommands(bytes, run);
        }
        return earlierReplyCount > 0 ? readEarlierReplies(bytes, run) : readReply(bytes, run);
    }

    @Override
    boolean awaitsEarlierReply(@Nullable Run run) {
        return earlierReplyCount > 0 && Objects.equals(run, attemptRun);
    }

    @Override
    boolean awaitsPromptReply(Attempt attempt) {
        return !isOpaque()
                && !isStreaming
                && !isPolled(attempt)
                && awaitingCommand != null
                && !BLOCKING_COMMAND.matcher(awaitingCommand.name()).matches();
    }

    private int readCommands(ByteBuf bytes, @Nullable Run run) {
        int startIndex = 0;
        while (framer.getDialect() != Dialect.UNKNOWN && framer.readMessage(bytes)) {
            String sample = framer.takeSample();
            Command command = commandNames.readCommand(framer.getDialect(), sample);
            if (!isOpaque()) {
                instance.isDatabase = true;
            }
            Command poolCommand = commandNames.getPoolCommand();
            if (poolCommand != null && !readPoolCommand(run, poolCommand)) {
                return startIndex;
            }
            if (isStreaming && command != null && command.name().equals("replconf")) {
                // A replica reports its offset every second, and awaits no reply.
                command = null;
            } else if (command != null) {
                isInHandshake = false;
            } else if (isInHandshake && run == null && !instance.registry.hasServedRequest()) {
                // Without requests, the handshake may never end, and a poll with such a command must still be learned.
                command = CommandNames.parseSessionCommand(sample);
            }
            if (command != null && !beginCommand(run, command)) {
                return startIndex;
            }
            if (replyFramer == null) {
                replyFramer = createReplyFramer();
            }
            if (replyFramer != null) {
                replyFramer.recordCallerMessage(sample);
            }
            if (isSilenced()) {
                return bytes.writerIndex();
            }
            startIndex = bytes.readerIndex();
        }
        boolean hasUnknownBytes = framer.getDialect() == Dialect.UNKNOWN && startIndex < bytes.writerIndex();
        return hasUnknownBytes
                        && !beginCommand(
                                run, new Command(CommandNames.UNKNOWN, MessageContent.readSample(bytes, startIndex)))
                ? startIndex
                : bytes.writerIndex();
    }

    /** Returns whether the command arrives. */
    private boolean readPoolCommand(@Nullable Run run, Command command) {
        String callName = InjectionPoints.formatByteStreamName(instance.route.instance()) + "." + command.name();
        Attempt attempt = beginPoolCommand(run, MessageContent.ofValues(callName, command.sample()));
        awaitReply(attempt);
        return applyInjection(attempt, true);
    }

    /** Returns whether the command arrives. */
    private boolean beginCommand(@Nullable Run run, Command command) {
        if (isOpaque() && !awaitingAttempts.isEmpty()) {
            // The caller's turn goes on.
            return true;
        }
        String baseName = InjectionPoints.formatByteStreamName(instance.route.instance());
        String callName = baseName + "." + command.name();
        MessageContent content = command.name().equals(CommandNames.UNKNOWN)
                ? MessageContent.ofOpaqueBytes(baseName, command.sample())
                : MessageContent.ofValues(callName, encodeIds(callName, command.sample()));
        // The COMMIT of a request has the same bytes as that of a poll.
        boolean endsTransaction = TRANSACTION_ENDS.contains(command.name());
        Attempt attempt = beginAttempt(
                run, content, (endsTransaction && hasAttemptInTransaction) || containsRunId(command.sample(), run));
        hasAttemptInTransaction = !endsTransaction
                && (attempt != null || (hasAttemptInTransaction && !TRANSACTION_STARTS.contains(command.name())));
        hasCommand = true;
        if (SUBSCRIBING_COMMANDS.contains(command.name())) {
            recordSubscription(run);
        }
        isStreaming |= (framer.getDialect() == Dialect.REDIS || framer.getDialect() == Dialect.MYSQL)
                && STREAMING_COMMAND.matcher(command.sample()).lookingAt();
        isPoll = instance.route.naming().getTraffic().isBackground(content);
        hasRandomId = instance.route.naming().getTraffic().findTemplateText(content) != null;
        if (!isPoll) {
            handshake.recordCommand();
        }
        commandRun = run;
        isExcluded = instance.route.naming().isIgnored(content.text());
        awaitingCommand = new Command(command.name(), content.detail());
        awaitReply(attempt);
        return applyInjection(attempt, true);
    }

    private void awaitReply(@Nullable Attempt attempt) {
        if (attempt != null) {
            if (isReadingCaller()
                    && replyFramer != null
                    && !isOpaque()
                    && hasFault(attempt)
                    && awaitingAttempts.stream().noneMatch(ByteStreamFaults::hasFault)) {
                checkAttribution(replyFramer);
                earlierReplyCount = replyFramer.getPendingReplyCount();
                // In MySQL, only the first message of this attempt's reply shows that the earlier ones have ended.
                earlierReplyCount += earlierReplyCount > 0 && replyFramer.countsFirstMessage() ? 1 : 0;
            }
            attemptRun = attempt.run;
            awaitingAttempts.add(attempt);
        }
    }

    /** Opens a gap if the fault that is being applied may also drop the reply to an earlier command. */
    private void checkAttribution(ReplyFramer replies) {
        if (replies.mayOmitPendingReply()) {
            instance.route
                    .naming()
                    .getTraffic()
                    .addGap(GapKind.UNATTRIBUTED_REPLY.createGap(
                            instance.route.instance(),
                            "the replies of " + instance.route.instance()
                                    + " to a pipeline could not be matched with its commands, so a fault may also have dropped earlier replies",
                            "Add the flag k or O to quiet memcached commands, or send those commands in sequence"));
        }
    }

    private static boolean hasFault(Attempt attempt) {
        return !attempt.injection.equals(Injection.NONE);
    }

    private int readEarlierReplies(ByteBuf bytes, @Nullable Run run) {
        ReplyFramer replies = Objects.requireNonNull(replyFramer);
        for (int startIndex = 0;
                earlierReplyCount > 0 && replies.readMessage(bytes);
                startIndex = bytes.readerIndex()) {
            int pendingCount = replies.getPendingReplyCount();
            if (!readPush(replies, run)) {
                earlierReplyCount = 0;
                return startIndex;
            }
            checkAttribution(replies);
            earlierReplyCount -= pendingCount - replies.getPendingReplyCount();
            if (earlierReplyCount < 0 || (earlierReplyCount == 0 && replies.countsFirstMessage())) {
                // This message answers no earlier command.
                earlierReplyCount = 0;
                bytes.readerIndex(startIndex);
            }
        }
        return bytes.readerIndex() + (bytes.isReadable() && !isSilenced() ? readReply(bytes.slice(), run) : 0);
    }

    private int readReply(ByteBuf bytes, @Nullable Run run) {
        framer.readGreeting(bytes);
        if (framer.hasUndecidedBytes()) {
            // The instance has answered bytes that are no whole command of a known protocol. A run without faults shows
            // that first, so that later commands of this service are decided before they arrive.
            instance.route.naming().recordUnknownProtocol();
            framer.markUnknown();
            beginCommand(run, new Command(CommandNames.UNKNOWN, framer.takeSample()));
        }
        String sample = MessageContent.readSample(bytes, 0);
        // Timing decides whether the poll that receives a job is an attempt, so its reply is a delivery in both cases.
        if (awaitingAttempts.stream().allMatch(attempt -> isPolled(attempt) && !hasFault(attempt))
                && !(isExcluded && awaitingCommand != null)) {
            Attempt delivery = beginDelivery(run, sample, MessageContent.readReplySample(bytes));
            // A queue's consumer receives its job in the transaction of a poll.
            hasAttemptInTransaction |=
                    delivery != null && awaitingCommand != null && !TRANSACTION_ENDS.contains(awaitingCommand.name());
            awaitReply(delivery);
        }
        hasEndedPush = awaitingCommand == null && !awaitingAttempts.isEmpty() && !hasFilledBuffer();
        lastReplyNanos = System.nanoTime();
        awaitingCommand = null;
        boolean arrives = awaitingAttempts.stream().allMatch(attempt -> applyInjection(attempt, false));
        awaitingAttempts.clear();
        return arrives ? readPushes(bytes, run) : 0;
    }

    /** Returns the attempt of bytes that answer no attempt of {@code run}, as those for a consumer that was waiting; or null. */
    private @Nullable Attempt beginDelivery(@Nullable Run run, String sample, String replySample) {
        Command command = awaitingCommand;
        if (isInHandshake && run != null && !isOpaque()) {
            return null;
        }
        boolean hasRunId = containsRunId(sample, run);
        if (command == null ? isOpaque() || isStreaming : command.name().equals(CommandNames.UNKNOWN)) {
            boolean isHandshake = framer.getDialect() == Dialect.TLS && !hasCommand;
            boolean isRestOfMessage = command == null
                    && attemptRun != null
                    && !hasEndedPush
                    && System.nanoTime() - lastReplyNanos < REPLY_PAUSE_NANOS;
            return isHandshake || isRestOfMessage
                    ? null
                    : beginReply(run, MessageContent.ofOpaqueBytes(deliveryName, sample), hasRunId);
        }
        if (command == null || precedesRun(command, run)) {
            return null;
        }
        String ownSample = PING_REPLIES.matcher(replySample).replaceAll("");
        if (ownSample.isEmpty()) {
            return null;
        }
        String reply = encodeIds(deliveryName + " " + command.name(), ownSample);
        if (!isPoll && run == null && !instance.registry.hasServedRequest()) {
            // The command may yet prove to be a poll with an id.
            beginReply(null, createReplyContent(command, command.name(), reply), false);
        }
        String poll =
                hasRandomId ? command.name() : command.name() + " " + MessageContent.extractWords(command.sample());
        MessageContent content = createReplyContent(command, poll, reply);
        // A poll that keeps reporting the state that a request has left delivers it once.
        InstanceProxy.PollReply previous = instance.repliesByPoll.get(poll);
        boolean isRepeated = previous != null
                && previous.content().equals(content)
                && (!hasRunId || Objects.equals(run, previous.run()));
        if (previous != null && isRepeated && previous.sample().equals(reply)) {
            return null;
        }
        Attempt attempt = isRepeated ? beginChangedValues(run, content) : beginReply(run, content, hasRunId);
        boolean arrives = attempt == null || attempt.injection.equals(Injection.NONE);
        if (isPoll && arrives && !CONSUMING_COMMAND.matcher(command.name()).find()) {
            instance.repliesByPoll.put(poll, new InstanceProxy.PollReply(content, reply, hasRunId ? run : null));
        }
        return attempt;
    }

    private MessageContent createReplyContent(Command command, String poll, String reply) {
        return WRITING_COMMAND.matcher(command.name()).matches()
                ? MessageContent.ofChangeCounts(deliveryName, poll + " " + reply)
                : MessageContent.ofStructure(deliveryName, poll + " " + reply);
    }

    /** Returns whether Redis has executed {@code command} before {@code run} began, so that the reply holds none of its work. */
    private boolean precedesRun(Command command, @Nullable Run run) {
        return run != null
                && !run.equals(commandRun)
                && framer.getDialect() == Dialect.REDIS
                && !BLOCKING_COMMAND.matcher(command.name()).matches();
    }

    private int readPushes(ByteBuf bytes, @Nullable Run run) {
        ReplyFramer replies = framer.getDialect() == Dialect.TLS ? null : replyFramer;
        for (int startIndex = 0; replies != null && replies.readMessage(bytes); startIndex = bytes.readerIndex()) {
            if (!readPush(replies, run)) {
                return startIndex;
            }
        }
        return bytes.writerIndex();
    }

    /** Returns whether the message that has just ended in {@code replies} arrives. */
    private boolean readPush(ReplyFramer replies, @Nullable Run run) {
        String push = replies.takePush();
        return push == null || applyInjection(beginMessage(run, deliveryName, push), false);
    }

    private @Nullable ReplyFramer createReplyFramer() {
        return switch (framer.getDialect()) {
            case REDIS, NOSQL, POSTGRES ->
                new PushFramer(
                        framer.getDialect() == Dialect.POSTGRES,
                        instance.route.naming().getTraffic().hasFailedQuietWrite);
            case BINARY_MEMCACHED -> new BinaryMemcachedFramer();
            case MONGO -> new MongoReplyFramer();
            case MYSQL -> new MysqlReplyFramer(commandNames);
            case UNDECIDED, TLS, UNKNOWN -> null;
        };
    }

    private boolean isOpaque() {
        return framer.getDialect() == Dialect.UNKNOWN
                || framer.getDialect() == Dialect.TLS
                || framer.getDialect() == Dialect.UNDECIDED;
    }
}
