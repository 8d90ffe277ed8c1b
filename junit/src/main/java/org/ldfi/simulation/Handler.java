package org.ldfi.simulation;

/** The code of a service, of the client, or of a branch in one of them. */
@FunctionalInterface
public interface Handler {
    /**
     * Returns the response, such as {@code ok}. An exception gives the response {@code error}. The caller gets a {@link
     * CallFailedException} for the responses {@code error}, {@code timeout} and {@code unavailable}.
     */
    String handle(CallContext context) throws Exception;
}
