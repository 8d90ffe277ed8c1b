package org.ldfi.importer;

import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.apache.commons.lang3.Strings;
import org.ldfi.mesh.Result;

/** How a span ended. */
enum SpanOutcome {
    /** The span has the status of a success. */
    OK,
    /** The span has ended without a status or an error. Some libraries, such as Brave, record a success in that way. */
    UNMARKED,
    /** The span has not ended, or lacks a status although it has an exception or its conventions require one. */
    UNKNOWN,
    /** The callee worked, and declined the request, as with the status 404. */
    REJECTED,
    ERROR,
    TIMEOUT,
    UNAVAILABLE,
    /** A client got no response, and names no cause. */
    UNANSWERED,
    /** A client stopped waiting, and names no timeout. */
    CANCELLED;

    /** The names of gRPC's status codes, by their number. */
    private static final List<String> GRPC_STATUSES = List.of(
            "OK",
            "CANCELLED",
            "UNKNOWN",
            "INVALID_ARGUMENT",
            "DEADLINE_EXCEEDED",
            "NOT_FOUND",
            "ALREADY_EXISTS",
            "PERMISSION_DENIED",
            "RESOURCE_EXHAUSTED",
            "FAILED_PRECONDITION",
            "ABORTED",
            "OUT_OF_RANGE",
            "UNIMPLEMENTED",
            "INTERNAL",
            "UNAVAILABLE",
            "DATA_LOSS",
            "UNAUTHENTICATED");

    private static final String[] HTTP_STATUS_KEYS = {
        "http.response.status_code",
        "http.status_code",
        "http.status",
        "http.response.status",
        "http.statusCode",
        "status_code",
        "status"
    };
    private static final String[] GRPC_STATUS_KEYS = {
        "rpc.response.status_code",
        "rpc.grpc.status_code",
        "grpc.status_code",
        "grpc.status",
        "rpc.connect_rpc.error_code"
    };
    /** The SQLSTATE classes of bad data and of constraints, the duplicate keys of MySQL and MongoDB, and their names. */
    private static final Pattern REJECTED_QUERY = Pattern.compile(
            "^(?:2[23]\\w{3}|1062|11000) |constraint|integrity|duplicate ?(?:key|entry)|uniqueviolation|conditionalcheckfailed");

    /** Returns the name of the gRPC status that {@code code} gives by its number or name. */
    static String formatGrpcStatus(String code) {
        int number = code.length() <= 2 && StringUtils.isNumeric(code) ? Integer.parseInt(code) : -1;
        return number >= 0 && number < GRPC_STATUSES.size() ? GRPC_STATUSES.get(number) : code.toUpperCase(Locale.ROOT);
    }

    /** Returns the name of a gRPC failure, three digits of HTTP, or the empty string. */
    static String findStatus(TraceSpan span) {
        String grpcCode = span.findTag(GRPC_STATUS_KEYS);
        String grpcStatus = grpcCode.isEmpty() ? "" : formatGrpcStatus(grpcCode);
        if (!grpcStatus.isEmpty() && !grpcStatus.equals("OK")) {
            return grpcStatus;
        }
        for (String key : HTTP_STATUS_KEYS) {
            String status = StringUtils.substringBefore(span.tags().getOrDefault(key, ""), ' ');
            if (status.length() == 3 && StringUtils.isNumeric(status)) {
                return status;
            }
        }
        return grpcStatus;
    }

    static SpanOutcome classifySpan(TraceSpan span) {
        SpanOutcome outcome = classifyStatus(findStatus(span), span);
        boolean hasError = span.tags().containsKey("error.type")
                || !span.tags().getOrDefault(TraceSpan.ERROR_TAG, "false").equalsIgnoreCase("false")
                || span.findTag("otel.status_code").equalsIgnoreCase("ERROR")
                || (outcome != OK
                        && span.hasMicrometerTags()
                        && !span.tags().getOrDefault("exception", "none").equalsIgnoreCase("none"));
        return hasError && !outcome.isFailure() && outcome != REJECTED ? classifyError(span, outcome != OK) : outcome;
    }

    /** A caller handles the status 503 in other code than a refused connection, unless Envoy's flags show that it stands for one. */
    private static SpanOutcome classifyStatus(String status, TraceSpan span) {
        return switch (status) {
            case "" -> classifyWithoutStatus(span);
            case "OK" -> OK;
            case "INVALID_ARGUMENT",
                    "NOT_FOUND",
                    "ALREADY_EXISTS",
                    "PERMISSION_DENIED",
                    "FAILED_PRECONDITION",
                    "OUT_OF_RANGE",
                    "UNAUTHENTICATED" -> REJECTED;
            case "408", "504", "DEADLINE_EXCEEDED" -> TIMEOUT;
            case "UNAVAILABLE" -> UNAVAILABLE;
            case "CANCELLED", "CANCELED" -> CANCELLED;
            case "503" -> Strings.CS.containsAny(span.findTag("response_flags"), "UF", "UH") ? UNAVAILABLE : ERROR;
            case "429" -> ERROR;
            default ->
                switch (status.charAt(0)) {
                    case '1', '2', '3' -> OK;
                    case '4' -> REJECTED;
                    default -> ERROR;
                };
        };
    }

    private static SpanOutcome classifyWithoutStatus(TraceSpan span) {
        if (span.findTag("response_flags").contains("DC")) {
            return CANCELLED;
        }
        return switch (span.findTag("outcome", "otel.status_code")) {
            case "OK", "SUCCESS", "REDIRECTION" -> OK;
            case "CLIENT_ERROR" -> REJECTED;
            case "SERVER_ERROR" -> ERROR;
            // OpenTelemetry requires the status of each HTTP response.
            case "", "UNSET" ->
                span.hasEnd()
                                && span.findTag("http.request.method", "http.status_code", TraceSpan.EXCEPTION_TAG)
                                        .isEmpty()
                        ? UNMARKED
                        : UNKNOWN;
            default -> UNKNOWN;
        };
    }

    private static SpanOutcome classifyError(TraceSpan span, boolean lacksStatus) {
        String cause = Stream.of(
                        "db.response.status_code",
                        "error.type",
                        TraceSpan.ERROR_TAG,
                        "otel.status_description",
                        "exception",
                        "exception.type",
                        TraceSpan.EXCEPTION_TAG)
                .map(span::findTag)
                .filter(text -> !text.isEmpty())
                .collect(Collectors.joining(" ", "", " "))
                .toLowerCase(Locale.ROOT);
        // The timeout of .NET's HttpClient throws TaskCanceledException.
        if (Strings.CS.containsAny(cause, "timeout", "timed out", "timedout", "deadline", "taskcanceled")) {
            return TIMEOUT;
        } else if (span.isQuery() && REJECTED_QUERY.matcher(cause).find()) {
            return REJECTED;
        } else if (Strings.CS.containsAny(cause, "cancel", "aborterror", "econnaborted", "interrupt")) {
            return CANCELLED;
        } else if (Strings.CS.containsAny(cause, "connect", "refused", "unavailable", "econn")) {
            return UNAVAILABLE;
        }
        return lacksStatus
                        && span.kind() == TraceSpan.Kind.CLIENT
                        && !span.findHttpMethod().isEmpty()
                ? UNANSWERED
                : ERROR;
    }

    boolean isFailure() {
        return compareTo(ERROR) >= 0;
    }

    Result toResult() {
        return switch (this) {
            case OK, UNMARKED, UNKNOWN, REJECTED -> Result.OK;
            case ERROR -> Result.ERROR;
            case TIMEOUT, CANCELLED -> Result.TIMEOUT;
            case UNAVAILABLE, UNANSWERED -> Result.UNAVAILABLE;
        };
    }
}
