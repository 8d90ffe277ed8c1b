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
 * @param nondeterminism set if the target repeated the experiment and the runs differed: a description of the
 *     difference. Such an answer is neither a pass nor a failure, and the campaign gives no verdict
 * @param notes set if and only if the target runs in real time
 */
public record Evidence(
        @Nullable Boolean passed,
        @Nullable String reason,
        @Nullable String version,
        boolean structured,
        boolean attributesTraced,
        List<Span> spans,
        @Nullable String nondeterminism,
        @Nullable RunNotes notes,
        Promises promises) {
    /** Creates the evidence of a target that declares no {@link Promises}. */
    public Evidence(
            @Nullable Boolean passed,
            @Nullable String reason,
            @Nullable String version,
            boolean structured,
            boolean attributesTraced,
            List<Span> spans,
            @Nullable String nondeterminism,
            @Nullable RunNotes notes) {
        this(passed, reason, version, structured, attributesTraced, spans, nondeterminism, notes, Promises.NONE);
    }

    /** Creates the evidence of a target that runs in virtual time. */
    public Evidence(
            @Nullable Boolean passed,
            @Nullable String reason,
            @Nullable String version,
            boolean structured,
            boolean attributesTraced,
            List<Span> spans,
            @Nullable String nondeterminism) {
        this(passed, reason, version, structured, attributesTraced, spans, nondeterminism, null);
    }

    /** Creates the evidence of a target that saw no nondeterminism. */
    public Evidence(
            @Nullable Boolean passed,
            @Nullable String reason,
            @Nullable String version,
            boolean structured,
            boolean attributesTraced,
            List<Span> spans) {
        this(passed, reason, version, structured, attributesTraced, spans, null);
    }

    /** Returns whether the target runs real processes, whose times and routing vary between runs. */
    public boolean isRealTime() {
        return notes != null;
    }

    /** Returns this trace with the given values where it has none of its own. */
    public Evidence withDefaults(@Nullable String defaultVersion, @Nullable String defaultNondeterminism) {
        return new Evidence(
                passed,
                reason,
                version == null ? defaultVersion : version,
                structured,
                attributesTraced,
                spans,
                nondeterminism == null ? defaultNondeterminism : nondeterminism,
                notes,
                promises);
    }

    public Evidence withSpans(List<Span> newSpans) {
        return new Evidence(
                passed, reason, version, structured, attributesTraced, newSpans, nondeterminism, notes, promises);
    }

    public Evidence withPromises(Promises newPromises) {
        return new Evidence(
                passed, reason, version, structured, attributesTraced, spans, nondeterminism, notes, newPromises);
    }
}
