package org.ldfi.model;

/**
 * A request to a real service with its response, as a report shows them. No field holds a value from the environment.
 *
 * @param attemptPath the attempt's path, as in fault ids; empty for a step of the client
 * @param caller the service that sent the request or, for a delivery, that received it; empty for the client
 * @param method the HTTP method, or the name of a command of another protocol
 * @param target the path and query; empty if the protocol has none
 * @param requestBody for a step of the client, the start of the body; for a database command, its statement or key without values
 * @param result the status, or why there is no response
 * @param responseBody for a step of the client, the start of the body
 */
public record Exchange(
        String attemptPath,
        String caller,
        String method,
        String target,
        String requestBody,
        String result,
        String responseBody) {
    /** The {@code caller} that neither a trace context nor a process has identified. */
    public static final String UNKNOWN_CALLER = "a service";

    /** In the {@code requestBody} of a command whose key has no colon, this follows the command's name and precedes a digest of the key. */
    public static final String KEY_DIGEST_PREFIX = " (key with the digest ";
}
