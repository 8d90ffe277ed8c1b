package org.ldfi.importer;

import static org.ldfi.mesh.Result.ERROR;
import static org.ldfi.mesh.Result.TIMEOUT;
import static org.ldfi.mesh.Result.UNAVAILABLE;

import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.commons.lang3.Strings;
import org.ldfi.mesh.Result;

/** Relates exception classes to the failures of a call. Resilience4j tests only the thrown exception, and not its causes. */
final class JavaExceptions {
    /** The libraries that wrap the exceptions of the network. */
    private static final Pattern WRAPPING_CLIENT =
            Pattern.compile("(?:org\\.springframework\\.web|feign|io\\.grpc|(?:jakarta|javax)\\.ws\\.rs)\\..*");
    /** The classes of a rejected request, of a defect in the caller, and of Resilience4j's own refusals. */
    private static final Pattern OTHER_FAILURE = Pattern.compile(
            "(?:HttpClientErrorException|FeignClientException|ClientErrorException|BadRequest|Unauthorized|Forbidden|NotFound|MethodNotAllowed|NotAcceptable|Conflict|Gone"
                    + "|UnsupportedMediaType|UnprocessableEntity|TooManyRequests|IllegalArgumentException|NullPointerException|NumberFormatException|NoSuchElementException"
                    + "|UnsupportedOperationException|CallNotPermittedException|BulkheadFullException|RequestNotPermitted|Error)");

    private JavaExceptions() {}

    /** Returns the failures that surely throw one of {@code classNames}. A time limiter throws its own, checked exception. */
    static Set<Result> listCertainResults(List<String> classNames, boolean hasTimeLimiter) {
        boolean isWrapped = classNames.stream().anyMatch(WRAPPING_CLIENT.asMatchPredicate());
        Set<Result> results = EnumSet.noneOf(Result.class);
        for (String className : classNames) {
            String name = getSimpleName(className);
            Set<Result> thrown = EnumSet.noneOf(Result.class);
            thrown.addAll(
                    switch (name) {
                        case "Throwable",
                                "Exception",
                                "RuntimeException",
                                "RestClientException",
                                "WebClientException",
                                "FeignException" -> Result.FAILURES;
                        case "HttpServerErrorException",
                                "HttpStatusCodeException",
                                "RestClientResponseException",
                                "WebClientResponseException",
                                "FeignServerException",
                                "InternalServerError" -> Set.of(ERROR);
                        case "ResourceAccessException", "WebClientRequestException", "RetryableException" ->
                            Set.of(TIMEOUT, UNAVAILABLE);
                        case "TimeoutException" -> Set.of(TIMEOUT);
                        case "SocketTimeoutException", "HttpTimeoutException" ->
                            isWrapped ? Set.<Result>of() : Set.of(TIMEOUT);
                        case "ConnectException", "SocketException" ->
                            isWrapped ? Set.<Result>of() : Set.of(UNAVAILABLE);
                        default -> Set.<Result>of();
                    });
            if (!List.of("Throwable", "Exception").contains(name)
                    && hasTimeLimiter != name.equals("TimeoutException")) {
                thrown.remove(TIMEOUT);
            }
            results.addAll(thrown);
        }
        return results;
    }

    /** Returns whether each of {@code retriedClasses} is specific, and {@code ignoredClass} is of the application, so that it is no superclass of theirs. */
    static boolean areUnrelated(List<String> retriedClasses, String ignoredClass) {
        return !retriedClasses.isEmpty()
                && retriedClasses.stream()
                        .map(JavaExceptions::getSimpleName)
                        .noneMatch(List.of("Throwable", "Exception", "RuntimeException")::contains)
                && !Strings.CS.startsWithAny(ignoredClass, "java", "jakarta.", "org.springframework.", "feign.");
    }

    /** Returns whether there are {@code classNames}, and the status 500 throws none of them. */
    static boolean excludesInternalErrors(List<String> classNames) {
        return !classNames.isEmpty()
                && classNames.stream()
                        .allMatch(className -> List.of("NotImplemented", "BadGateway", "ServiceUnavailable")
                                        .contains(getSimpleName(className))
                                || findPossibleResults(className)
                                        .filter(results -> !results.contains(ERROR))
                                        .isPresent());
    }

    /** Returns the failures that may throw {@code className}, unless this class does not know it. */
    static Optional<Set<Result>> findPossibleResults(String className) {
        String name = getSimpleName(className);
        return Optional.ofNullable(
                switch (name) {
                    case "Throwable",
                            "Exception",
                            "RuntimeException",
                            "RestClientException",
                            "WebClientException",
                            "FeignException",
                            "StatusRuntimeException" -> Result.FAILURES;
                    case "HttpServerErrorException",
                            "HttpStatusCodeException",
                            "RestClientResponseException",
                            "WebClientResponseException",
                            "FeignServerException",
                            "InternalServerError",
                            "NotImplemented",
                            "BadGateway",
                            "ServiceUnavailable" -> Set.of(ERROR);
                    case "ResourceAccessException",
                            "WebClientRequestException",
                            "RetryableException",
                            "IOException",
                            "UncheckedIOException" -> Set.of(TIMEOUT, UNAVAILABLE);
                    case "TimeoutException",
                            "SocketTimeoutException",
                            "HttpTimeoutException",
                            "InterruptedIOException",
                            "ReadTimeoutException",
                            "GatewayTimeout" -> Set.of(TIMEOUT);
                    case "ConnectException", "SocketException", "UnknownHostException" -> Set.of(UNAVAILABLE);
                    default -> OTHER_FAILURE.matcher(name).matches() ? Set.<Result>of() : null;
                });
    }

    private static String getSimpleName(String className) {
        return className.replaceFirst(".*[.$]", "");
    }
}
