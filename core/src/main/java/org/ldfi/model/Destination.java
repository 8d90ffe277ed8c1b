package org.ldfi.model;

import org.jspecify.annotations.Nullable;

/**
 * What an attempt's span declares about its callee, beside the instance. With it, the effect of every fault follows from the evidence.
 *
 * @param serviceDelayMs how late the response is under {@code service-delay}; 0 if the target does not offer that fault
 */
public record Destination(@Nullable String zone, @Nullable String host, long serviceDelayMs) {
    public static final Destination NONE = new Destination(null, null, 0);
}
