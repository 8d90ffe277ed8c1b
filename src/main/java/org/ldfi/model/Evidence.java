package org.ldfi.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A target's answer to one experiment, before any check.
 *
 * @param passed the reported outcome, or null if the report was lost
 * @param structured whether {@code internal} spans promise to follow their rule
 * @param attributesTraced whether the run depends on the request only through attribute tests
 * @param spans one tree, in any order
 */
public record Evidence(
        @Nullable Boolean passed,
        @Nullable String reason,
        @Nullable String version,
        boolean structured,
        boolean attributesTraced,
        List<Span> spans) {}
