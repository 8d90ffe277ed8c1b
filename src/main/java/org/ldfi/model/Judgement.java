package org.ldfi.model;

import org.jspecify.annotations.Nullable;

/**
 * What every run of one experiment must agree on.
 *
 * @param reason empty for a pass
 * @param evidenceDigest independent of span ids and span order
 * @param cause null for a pass
 * @param targetVersion the version that the target reported, if any
 */
public record Judgement(
        Outcome outcome,
        String reason,
        long evidenceDigest,
        @Nullable Cause cause,
        @Nullable String targetVersion) {}
