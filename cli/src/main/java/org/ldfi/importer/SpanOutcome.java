package org.ldfi.importer;

import java.util.Locale;
import org.apache.commons.lang3.Strings;
import org.ldfi.mesh.Result;

/** How a span ended. */
enum SpanOutcome {
    OK,
    /** The callee worked, and declined the request, as with the status 404. */
    REJECTED,
    ERROR,
    TIMEOUT,
    UNAVAILABLE;

    static SpanOutcome classifySpan(TraceSpan span) {
        String grpcStatus = span.findTag("rpc.response.status_code", "rpc.grpc.status_code", "grpc.status_code");
        SpanOutcome outcome = switch (grpcStatus) {
            case "", "0", "OK" -> classifyHttpStatus(span);
            case "3",
                    "5",
                    "6",
                    "7",
                    "9",
                    "11",
                    "16",
                    "INVALID_ARGUMENT",
                    "NOT_FOUND",
                    "ALREADY_EXISTS",
                    "PERMISSION_DENIED",
                    "FAILED_PRECONDITION",
                    "OUT_OF_RANGE",
                    "UNAUTHENTICATED" -> REJECTED;
            case "4", "DEADLINE_EXCEEDED" -> TIMEOUT;
            case "14", "UNAVAILABLE" -> UNAVAILABLE;
            default -> ERROR;
        };
        boolean hasError = span.tags().containsKey("error.type")
                || !span.tags().getOrDefault(TraceSpan.ERROR_TAG, "false").equals("false")
                || span.findTag("otel.status_code").equals("ERROR");
        if (outcome != OK || !hasError) {
            return outcome;
        }
        String cause = (span.findTag("error.type")
                        + span.findTag(TraceSpan.ERROR_TAG)
                        + span.findTag("otel.status_description"))
                .toLowerCase(Locale.ROOT);
        if (Strings.CS.containsAny(cause, "timeout", "timed out", "timedout", "deadline")) {
            return TIMEOUT;
        }
        // An HTTP client without a status got no answer, so its connection has failed, whatever the exception is
        // called.
        boolean isUnanswered = span.kind() == TraceSpan.Kind.CLIENT
                && !span.findTag("http.request.method", "http.method").isEmpty()
                && span.findTag("http.response.status_code", "http.status_code").isEmpty();
        return isUnanswered || Strings.CS.containsAny(cause, "connect", "refused", "unavailable", "econn")
                ? UNAVAILABLE
                : ERROR;
    }

    /** A caller handles the status 503 in other code than a refused connection, unless Envoy's flags show that it stands for one. */
    private static SpanOutcome classifyHttpStatus(TraceSpan span) {
        String status = span.findTag("http.response.status_code", "http.status_code");
        return switch (status) {
            case "408", "504" -> TIMEOUT;
            case "503" -> Strings.CS.containsAny(span.findTag("response_flags"), "UF", "UH") ? UNAVAILABLE : ERROR;
            case "429" -> ERROR;
            default -> status.startsWith("5") ? ERROR : status.startsWith("4") ? REJECTED : OK;
        };
    }

    boolean isFailure() {
        return this != OK && this != REJECTED;
    }

    Result toResult() {
        return isFailure() ? Result.valueOf(name()) : Result.OK;
    }
}
