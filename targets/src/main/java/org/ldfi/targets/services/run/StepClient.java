package org.ldfi.targets.services.run;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.io.StringWriter;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Experiment;
import org.ldfi.model.LimitExceededException;
import org.ldfi.targets.services.config.RequestTemplate;
import org.ldfi.targets.services.proxy.GrpcClient;
import org.ldfi.targets.services.proxy.Secrets;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonPointer;
import tools.jackson.core.JsonToken;
import tools.jackson.core.filter.FilteringParserDelegate;
import tools.jackson.core.filter.JsonPointerBasedFilter;
import tools.jackson.core.filter.TokenFilter;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Sends the steps of one run's request, and carries cookies and saved fields from each response to the later steps. */
public final class StepClient {
    public static final String CONNECTION_CLOSED = "the connection closed before the end of the response";

    private final HttpClient client;
    private final Experiment experiment;
    private final String runId;
    private final CookieJar cookies = new CookieJar();
    private final Map<String, String> savedValues = new HashMap<>();

    /**
     * The client's view. A status of 0 means that there was no complete response, for the reason in {@code error}.
     *
     * @param requestJson for a gRPC call, the message before its encoding, in which no mask could recognize a secret
     */
    @SuppressWarnings("ArrayRecordComponent")
    record Response(
            int status,
            byte[] body,
            @Nullable String error,
            @Nullable String requestJson) {
        Response(int status, byte[] body, @Nullable String error) {
            this(status, body, error, null);
        }

        Response withRequestJson(String json) {
            return new Response(status, body, error, json);
        }

        boolean isConnectionClosed() {
            return CONNECTION_CLOSED.equals(error);
        }
    }

    StepClient(HttpClient client, Experiment experiment, String runId) {
        this.client = client;
        this.experiment = experiment;
        this.runId = runId;
    }

    Response sendStep(RequestTemplate step, String baseUrl, Map<String, String> traceHeaders)
            throws IOException, InterruptedException {
        RequestTemplate.FilledRequest filled = step.buildRequest(baseUrl, experiment, runId, savedValues);
        HttpRequest.Builder request = filled.builder();
        traceHeaders.forEach(request::setHeader);
        HttpRequest configured = request.build();
        if (step.grpcDescriptors() != null) {
            return sendGrpcCall(
                            step,
                            GrpcMethod.load(step.grpcDescriptors(), step.path(), step.node()),
                            configured,
                            filled.body())
                    .withRequestJson(filled.body());
        }
        String path = configured.uri().getRawPath();
        String cookieHeader = cookies.formatHeader(
                path, configured.headers().firstValue("Cookie").orElse(""));
        if (cookieHeader != null) {
            request.setHeader("Cookie", cookieHeader);
        }
        CompletableFuture<HttpResponse<byte[]>> future = client.sendAsync(
                request.build(), head -> new LimitedBodySubscriber<>(HttpResponse.BodySubscribers.ofByteArray()));
        return awaitResponse(step, future, response -> {
            response.headers().allValues("Set-Cookie").forEach(header -> cookies.storeCookie(path, header));
            return new Response(response.statusCode(), response.body(), null);
        });
    }

    private static Response sendGrpcCall(RequestTemplate step, GrpcMethod method, HttpRequest request, String json)
            throws InterruptedException {
        ByteString message;
        try {
            message = method.encodeRequest(json);
        } catch (InvalidProtocolBufferException e) {
            throw step.node()
                    .createError(
                            "'body' is no " + method.descriptor().getInputType().getFullName() + " in JSON: "
                                    + Secrets.maskSecrets(String.valueOf(e.getMessage())));
        }
        return awaitResponse(
                step, GrpcClient.sendCall(request.uri(), request.headers().map(), message), response -> {
                    try {
                        return new Response(
                                response.status(),
                                method.formatResponse(response).getBytes(StandardCharsets.UTF_8),
                                null);
                    } catch (InvalidProtocolBufferException e) {
                        return new Response(
                                0,
                                new byte[0],
                                "the response is no "
                                        + method.descriptor().getOutputType().getFullName());
                    }
                });
    }

    private static <T> Response awaitResponse(RequestTemplate step, Future<T> future, Function<T, Response> converter)
            throws InterruptedException {
        long timeoutMs = step.timeout().toMillis();
        try {
            return converter.apply(future.get(timeoutMs, TimeUnit.MILLISECONDS));
        } catch (TimeoutException e) {
            return new Response(0, new byte[0], "no response within " + timeoutMs + " ms");
        } catch (ExecutionException e) {
            if (e.getCause() instanceof LimitExceededException limit) {
                throw limit;
            }
            return new Response(0, new byte[0], CONNECTION_CLOSED);
        } finally {
            future.cancel(true);
        }
    }

    /** Saves the fields that {@code step} names, and returns the first that the response lacks, or null. */
    @Nullable
    JsonPointer saveFields(RequestTemplate step, Response response) {
        for (Map.Entry<String, JsonPointer> field : step.savedFields().entrySet()) {
            try {
                String value = readField(response.body(), field.getValue());
                if (value == null) {
                    return field.getValue();
                }
                Secrets.addSavedValue(field.getKey(), field.getValue().toString(), value);
                savedValues.put(field.getKey(), value);
            } catch (JacksonException e) {
                return field.getValue();
            }
        }
        return null;
    }

    /** Returns the string at {@code pointer}, or else the JSON text there, whose numbers keep their digits; null if there is no value. */
    static @Nullable String readField(byte[] json, JsonPointer pointer) {
        JsonNode value = JsonMapper.shared().readTree(json).at(pointer);
        if (value.isMissingNode() || value.isNull() || value.isString()) {
            return value.stringValue(null);
        }
        StringWriter text = new StringWriter();
        TokenFilter filter = pointer.matches() ? TokenFilter.INCLUDE_ALL : new JsonPointerBasedFilter(pointer);
        try (JsonParser parser = new FilteringParserDelegate(
                        JsonMapper.shared().createParser(json), filter, TokenFilter.Inclusion.ONLY_INCLUDE_ALL, false);
                JsonGenerator generator = JsonMapper.shared().createGenerator(text)) {
            for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
                if (token.isNumeric()) {
                    generator.writeNumber(parser.getString());
                } else {
                    generator.copyCurrentEvent(parser);
                }
            }
        }
        return text.toString();
    }
}
