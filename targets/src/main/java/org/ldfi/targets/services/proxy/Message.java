package org.ldfi.targets.services.proxy;

import com.google.protobuf.ByteString;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.ldfi.model.FaultKind;
import org.ldfi.model.Request;

/**
 * A request or response as the proxy received it.
 *
 * @param method empty for a response
 * @param target the path and query; empty for a response
 * @param status 0 for a request
 * @param headers in their order; those of HTTP/2 include the pseudo-headers
 * @param body at most the first MiB
 * @param isComplete whether the message has ended and {@code body} holds all of it
 * @param messageCount the messages in the whole body, up to {@link #MAX_COUNTED_MESSAGES}. A body that is no stream is one
 *     message, unless it is too short to be cut
 */
public record Message(
        String method,
        String target,
        int status,
        List<Map.Entry<String, String>> headers,
        ByteString body,
        List<Map.Entry<String, String>> trailers,
        boolean isComplete,
        int messageCount) {
    /** A campaign cuts no stream after more messages than a stream of this length allows. */
    static final int MAX_COUNTED_MESSAGES = FaultKind.MAX_CUT_MESSAGE_COUNT + 1;

    /** HTTP allows no such name. */
    private static final String TABLE_TRAILER = "(table)";

    private static final String STATEMENT_TRAILER = "(statement)";
    private static final String CALLER_TRAILER = "(caller)";

    static final Message OPAQUE_COMMAND = new Message("", "", 0, List.of(), ByteString.EMPTY, List.of(), false, 0);

    /** Returns whether this stands for bytes of TLS or of an unknown protocol. */
    public boolean isOpaque() {
        return status == 0 && method.isEmpty() && body.isEmpty();
    }

    /**
     * Returns what stands for a message without a trace id. Its words are the body, and its values the headers; they tell racing ones apart.
     *
     * @param caller the instance that has opened the connection, or an empty string
     * @param isPublished whether {@code caller} receives the message through a subscription
     */
    static Message ofCommand(MessageContent content, String caller, boolean isPublished) {
        if (content.isOpaque()) {
            return new Message(
                    "", "", 0, List.of(), ByteString.EMPTY, List.of(Map.entry(CALLER_TRAILER, caller)), false, 0);
        }
        List<String> values = content.listValues();
        List<Map.Entry<String, String>> headers = IntStream.range(0, values.size())
                .mapToObj(index -> Map.entry("value" + index, values.get(index)))
                .collect(Collectors.toCollection(ArrayList::new));
        if (isPublished && !caller.isEmpty()) {
            headers.add(Map.entry("subscriber", caller));
        }
        // The table and the statement keep only some parts of a value, in which no mask could recognize a secret. They
        // keep no number.
        MessageContent masked = new MessageContent(
                content.callName(), content.text(), Secrets.replaceKnownValues(content.detail(), "0"));
        String operand = TableNames.readOperand(masked);
        return new Message(
                "",
                "",
                0,
                headers,
                ByteString.copyFromUtf8(content.text()),
                List.of(
                        Map.entry(CALLER_TRAILER, caller),
                        Map.entry(TABLE_TRAILER, operand),
                        Map.entry(STATEMENT_TRAILER, Statements.readStatement(masked, operand))),
                false,
                0);
    }

    /** Returns the first value of the header {@code name}, or an empty string. */
    public String getHeader(String name) {
        return findValue(headers.stream(), name);
    }

    /** As {@link #getHeader}, for a field of gRPC's trailers, which a response without a body has among its headers. */
    String getTrailer(String name) {
        return findValue(Stream.concat(trailers.stream(), headers.stream()), name);
    }

    /** Returns the {@linkplain TableNames table} of a database command that serves {@code request}, or an empty string. */
    public String getTable(Request request) {
        return TableNames.formatTable(getTrailer(TABLE_TRAILER), request);
    }

    /** Returns the instance that has opened the connection of a message without a trace id, or an empty string if that is unknown. */
    public String getCallerInstance() {
        return getTrailer(CALLER_TRAILER);
    }

    /** Returns the {@linkplain Statements statement} of a database command, or an empty string. */
    public String getStatement() {
        return Secrets.maskCredentials(getTrailer(STATEMENT_TRAILER));
    }

    private static String findValue(Stream<Map.Entry<String, String>> fields, String name) {
        return fields.filter(field -> field.getKey().equalsIgnoreCase(name))
                .map(Map.Entry::getValue)
                .findFirst()
                .orElse("");
    }

    /** Returns this response as one part that a channel can write. */
    FullHttpResponse toResponse() {
        return new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1,
                HttpResponseStatus.valueOf(status),
                Unpooled.wrappedBuffer(body.asReadOnlyByteBuffer()),
                createHeaders(headers),
                createHeaders(trailers));
    }

    /** The entries were validated when they were decoded, and may be pseudo-headers. */
    static HttpHeaders createHeaders(Iterable<? extends Map.Entry<? extends CharSequence, ?>> entries) {
        HttpHeaders result =
                DefaultHttpHeadersFactory.headersFactory().withValidation(false).newHeaders();
        entries.forEach(entry -> result.add(entry.getKey(), entry.getValue()));
        return result;
    }
}
