package org.ldfi.targets.services.history;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Request;
import org.ldfi.targets.services.proxy.CallRecord;
import org.ldfi.targets.services.proxy.Message;

/**
 * One attempt of a run, with the attempts that its handler made. Times are nanoseconds from the start of the run.
 *
 * @param callerInstance the instance that made the attempt, or null if its trace context does not tell
 * @param result what the caller got
 * @param handlerResult what the instance answered, or null if the request did not reach it
 * @param request the request's target, a space and its body, without UUIDs and the present time. For the client's request, the instances of its steps
 * @param response the response's body, masked in the same way
 * @param responseMessageCount the messages in the response's body, between which a crash can cut it
 * @param message the request as the proxy received it, or null if this stands for no single request
 */
public record Call(
        String path,
        String callName,
        String instance,
        @Nullable String callerInstance,
        String result,
        @Nullable String handlerResult,
        long startNanos,
        long endNanos,
        long handlerEndNanos,
        String request,
        String response,
        int responseMessageCount,
        List<Call> children,
        @Nullable Message message) {

    public Call(
            String path,
            String callName,
            String instance,
            @Nullable String callerInstance,
            String result,
            @Nullable String handlerResult,
            long startNanos,
            long endNanos,
            long handlerEndNanos,
            String request,
            String response,
            int responseMessageCount,
            List<Call> children) {
        this(
                path,
                callName,
                instance,
                callerInstance,
                result,
                handlerResult,
                startNanos,
                endNanos,
                handlerEndNanos,
                request,
                response,
                responseMessageCount,
                children,
                null);
    }

    public static Call of(CallRecord record) {
        Message response = record.response();
        return new Call(
                record.path(),
                record.callName(),
                record.instance(),
                record.callerInstance(),
                record.result(),
                record.handlerResult(),
                record.startNanos(),
                record.endNanos(),
                record.handlerEndNanos(),
                VaryingText.maskText(record.request().target()) + " "
                        + MessageMasks.maskBody(record.request().body().toByteArray()),
                response == null ? "" : MessageMasks.maskBody(response.body().toByteArray()),
                response == null ? 0 : response.messageCount(),
                record.children().stream().map(Call::of).toList(),
                record.request());
    }

    /** Returns the last segment of the path: the call's name and the attempt's number. */
    public String getName() {
        return path.substring(path.lastIndexOf('/') + 1);
    }

    /** Returns the path of the attempt whose handler made this one, or an empty string for the entry service. */
    public String getParentPath() {
        return path.substring(0, Math.max(0, path.lastIndexOf('/')));
    }

    /** Returns this attempt without its descendants at {@code paths}. */
    Call removeCalls(List<String> paths) {
        List<Call> remainingChildren = children.stream()
                .filter(child -> !paths.contains(child.path))
                .map(child -> child.removeCalls(paths))
                .toList();
        return new Call(
                path,
                callName,
                instance,
                callerInstance,
                result,
                handlerResult,
                startNanos,
                endNanos,
                handlerEndNanos,
                request,
                response,
                responseMessageCount,
                remainingChildren,
                message);
    }

    /** Returns the table of a database command, or an empty string. */
    public String getTable(Request clientRequest) {
        return message == null ? "" : message.getTable(clientRequest);
    }

    /** Returns whether the caller got the instance's response. A status of 500 or above is no answer. */
    public boolean isAnswered() {
        return result.equals(handlerResult) && !result.startsWith("5");
    }

    public String getRequestBody() {
        return request.substring(request.indexOf(' ') + 1);
    }

    public String getService() {
        return getService(instance);
    }

    public static String getService(String instance) {
        return instance.substring(0, instance.lastIndexOf('.'));
    }

    /** Streams {@code calls} and all their descendants, parents first. */
    static Stream<Call> streamTrees(List<Call> calls) {
        return calls.stream().flatMap(call -> Stream.concat(Stream.of(call), streamTrees(call.children)));
    }
}
