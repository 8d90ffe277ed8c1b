package org.ldfi.targets.http.proxy;

import java.nio.ByteOrder;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Counts the pending replies of MongoDB, each of which is one message. */
final class MongoReplyFramer extends ReplyFramer {
    /** An OP_QUERY, or an OP_MSG without the flag moreToCome. OP_COMPRESSED hides that flag. */
    private static final Pattern ANSWERED_COMMAND = Pattern.compile("(?s).{12}(?:\\xd4|\\xdd...[\0\1])");

    private int pendingReplyCount;

    @Override
    void recordCallerMessage(String message) {
        pendingReplyCount += ANSWERED_COMMAND.matcher(message).lookingAt() ? 1 : 0;
    }

    @Override
    int getPendingReplyCount() {
        return pendingReplyCount;
    }

    @Override
    @Nullable
    String takePush() {
        pendingReplyCount = Math.max(0, pendingReplyCount - 1);
        return null;
    }

    @Override
    long measurePayload() {
        return header.length() < Integer.BYTES
                ? INCOMPLETE
                : Math.max(0, readInteger(0, Integer.BYTES, ByteOrder.LITTLE_ENDIAN) - Integer.BYTES);
    }
}
