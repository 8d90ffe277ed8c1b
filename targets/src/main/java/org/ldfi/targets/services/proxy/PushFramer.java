package org.ldfi.targets.services.proxy;

import io.netty.buffer.ByteBuf;
import java.nio.ByteOrder;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the messages that Redis and PostgreSQL send without a command: those of a subscription, notifications and replicated changes. It also counts the
 * replies that are pending, and those of memcached, whose commands resemble the inline commands of Redis.
 */
final class PushFramer extends ReplyFramer {
    private static final int POSTGRES_HEADER_BYTES = 5;

    /** XLogData starts with its type, two log positions and the time. */
    private static final int XLOG_HEADER_BYTES = 1 + 3 * Long.BYTES;
    /** A line of RESP that gives the length of a string, or the number of elements of an aggregate. */
    private static final Pattern RESP_LENGTH = Pattern.compile("([$!=*~>%|])([0-9]{1,10})\r\n");
    /** In RESP3, the confirmation of a subscription has the type of a push too. */
    private static final Pattern RESP_PUSH =
            Pattern.compile("[*>][234]\r\n\\$[0-9]+\r\n(?:[ps]?message|invalidate)\r\n");

    private static final Pattern RESP_SUBSCRIBE = Pattern.compile("(?i)\\S+\r\n\\S+\r\n[ps]?subscribe\r\n");

    /** The commands after which Redis leaves some commands unanswered. */
    private static final Pattern RESP_NO_REPLY =
            Pattern.compile("(?i)\\*0|\\S+\r\n\\S+\r\n(?:replconf|client\r\n\\S+\r\nreply)\r\n");

    /** A memcached command that may get no reply. */
    private static final Pattern MEMCACHED_QUIET = Pattern.compile("(?d)(?:.* noreply|m[gsda] \\S+ (?:.* )?q)\\s");

    /** A read that is answered only on a hit. */
    private static final Pattern MEMCACHED_QUIET_READ = Pattern.compile("(?d)mg \\S+ (?:.* )?q\\s");

    /** A reply that even a quiet write gets. */
    private static final Pattern MEMCACHED_FAILURE = Pattern.compile("(?:NS|EX|NF|(?:CLIENT_|SERVER_)?ERROR)\\s");

    /** A meta command with its key and flags, or its reply with its flags. */
    private static final Pattern MEMCACHED_META_LINE = Pattern.compile("(?:m[gsda] (\\S+)|[A-Z]{2}) (.*)");

    /** A line that precedes a value of the captured length. */
    private static final Pattern MEMCACHED_VALUE = Pattern.compile("(?:VALUE \\S+ [0-9]+|VA) ([0-9]{1,10})\\s");

    /** A line of a reply that goes on up to END. */
    private static final Pattern MEMCACHED_ELEMENT = Pattern.compile("(?:VALUE|STAT) ");

    private final boolean isPostgres;
    private final StringBuilder sample = new StringBuilder();
    private final PendingReplies pendingReplies = new PendingReplies();
    private long remainingValueCount = 1;
    private boolean mayOmitReplies;
    private boolean hasSubscribed;

    /** Whether the current pipeline has a quiet read whose reply echoes neither its key nor an opaque token. */
    private boolean hasReadWithoutId;

    /** The same for any quiet command. */
    private boolean hasCommandWithoutId;

    /** Whether a failure has followed such a command on any connection, so that quiet writes get replies too. */
    private final AtomicBoolean hasFailedQuietWrite;

    private boolean isReplicating;

    PushFramer(boolean isPostgres, AtomicBoolean hasFailedQuietWrite) {
        this.isPostgres = isPostgres;
        this.hasFailedQuietWrite = hasFailedQuietWrite;
    }

    @Override
    void recordCallerMessage(String message) {
        if (isPostgres) {
            // ReadyForQuery answers Query, Sync and FunctionCall, but no Sync that arrives during a COPY.
            if ("QSF".indexOf(message.charAt(0)) >= 0) {
                pendingReplies.recordCommand("", false);
            } else if ("dcf".indexOf(message.charAt(0)) >= 0) {
                pendingReplies.clearCommands();
            }
        } else {
            if (!mayOmitReplies) {
                pendingReplies.recordCommand(
                        readMemcachedId(message),
                        MEMCACHED_QUIET.matcher(message).lookingAt());
            }
            hasCommandWithoutId |= MEMCACHED_QUIET.matcher(message).lookingAt()
                    && readMemcachedId(message).isEmpty();
            hasReadWithoutId |= MEMCACHED_QUIET_READ.matcher(message).lookingAt()
                    && readMemcachedId(message).isEmpty();
            mayOmitReplies |= RESP_NO_REPLY.matcher(message).lookingAt();
            hasSubscribed |= RESP_SUBSCRIBE.matcher(message).lookingAt();
        }
    }

    @Override
    int getPendingReplyCount() {
        return mayOmitReplies ? 0 : pendingReplies.getCount();
    }

    @Override
    boolean mayOmitPendingReply() {
        return hasReadWithoutId || (hasCommandWithoutId && hasFailedQuietWrite.get());
    }

    @Override
    @Nullable
    String takePush() {
        String text = sample.toString();
        sample.setLength(0);
        String push = parsePush(text);
        // Without a subscription, an array that resembles a push is a reply.
        boolean endsReply =
                isPostgres ? text.startsWith("Z") : push == null || (text.startsWith("*") && !hasSubscribed);
        if (endsReply) {
            pendingReplies.recordReply(readMemcachedId(text));
            if (hasCommandWithoutId && MEMCACHED_FAILURE.matcher(text).lookingAt()) {
                hasFailedQuietWrite.set(true);
            }
            hasReadWithoutId &= pendingReplies.getCount() > 0;
            hasCommandWithoutId &= pendingReplies.getCount() > 0;
        }
        return push;
    }

    /** Returns the opaque token and the key that the reply to a meta command echoes, from either {@code message}; or an empty string. */
    private static String readMemcachedId(String message) {
        Matcher line = MEMCACHED_META_LINE.matcher(message);
        return !line.lookingAt()
                ? ""
                : Stream.of(line.group(2).split(" ", -1))
                        .map(flag -> flag.equals("k") ? flag + line.group(1) : flag)
                        .filter(flag -> flag.startsWith("O") || flag.startsWith("k"))
                        .sorted()
                        .collect(Collectors.joining(" "));
    }

    private @Nullable String parsePush(String text) {
        if (isPostgres) {
            if (isReplicating && text.startsWith("d") && text.startsWith("w", POSTGRES_HEADER_BYTES)) {
                return text.substring(Math.min(text.length(), POSTGRES_HEADER_BYTES + XLOG_HEADER_BYTES));
            }
            // Only replication uses CopyBothResponse.
            isReplicating = text.startsWith("W") || (isReplicating && !text.startsWith("Z"));
            // A NotificationResponse starts with the id of the notifying process.
            return text.startsWith("A")
                    ? text.substring(Math.min(text.length(), POSTGRES_HEADER_BYTES + Integer.BYTES))
                    : null;
        }
        return RESP_PUSH.matcher(text).lookingAt() ? text : null;
    }

    @Override
    long measurePayload() {
        char lastByte = header.charAt(header.length() - 1);
        if (sample.length() < MessageContent.SAMPLE_LENGTH) {
            sample.append(lastByte);
        }
        if (isPostgres) {
            if (header.length() == 2 && header.charAt(0) == 'N' && lastByte != 0) {
                // The first byte has refused encryption, and is no NoticeResponse of 16 MiB or more.
                header.deleteCharAt(0);
            }
            return header.length() < POSTGRES_HEADER_BYTES
                    ? INCOMPLETE
                    : Math.max(0, readInteger(1, Integer.BYTES, ByteOrder.BIG_ENDIAN) - Integer.BYTES);
        }
        if (lastByte != '\n' && header.length() < MessageContent.SAMPLE_LENGTH) {
            return INCOMPLETE;
        }
        Matcher line = RESP_LENGTH.matcher(header);
        if (!line.matches()) {
            remainingValueCount += MEMCACHED_ELEMENT.matcher(header).lookingAt() ? 1 : 0;
            Matcher value = MEMCACHED_VALUE.matcher(header);
            return value.lookingAt() ? Long.parseLong(value.group(1)) + "\r\n".length() : 0;
        }
        long length = Long.parseLong(line.group(2));
        if ("$!=".contains(line.group(1))) {
            return length + "\r\n".length();
        }
        remainingValueCount += switch (line.group(1)) {
            case "%" -> 2 * length;
            // An attribute belongs to the value that follows it.
            case "|" -> 2 * length + 1;
            default -> length;
        };
        return 0;
    }

    @Override
    void readPayload(ByteBuf part) {
        MessageContent.appendBytes(sample, part);
    }

    @Override
    boolean endFrame() {
        boolean endsMessage = remainingValueCount == 1;
        remainingValueCount = Math.max(1, remainingValueCount - 1);
        return endsMessage;
    }
}
