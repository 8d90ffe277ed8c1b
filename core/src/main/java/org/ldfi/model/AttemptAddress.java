package org.ldfi.model;

import org.jspecify.annotations.Nullable;

/**
 * The names by which a {@link FaultSelector} can select one attempt. A component is null if the attempt has no such name, or if it is unknown.
 *
 * @param link {@code CALLER>CALLEE}; null for an attempt of the client
 */
public record AttemptAddress(
        @Nullable String path,
        String instance,
        String service,
        @Nullable String link,
        @Nullable String zone,
        @Nullable String host) {}
