package org.ldfi.campaign;

/** Parses protobuf messages that ldfi itself encoded, for which a failure means corruption. */
public final class Messages {
    private Messages() {}

    public static <T> T parse(Parser<T> parser, ByteString data) {
        try {
            return parser.parseFrom(data);
        } catch (InvalidProtocolBufferException exception) {
            throw new UncheckedIOException("a stored message is corrupt", exception);
        }
    }

    public static <T> T readDelimited(Parser<T> parser, InputStream input) throws IOException {
        T message = parser.parseDelimitedFrom(input);
        if (message == null) {
            throw new EOFException("the input ended before its last message");
        }
        return message;
    }
}
