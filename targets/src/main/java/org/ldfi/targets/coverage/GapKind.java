package org.ldfi.targets.coverage;

import java.util.Locale;
import org.ldfi.model.CoverageGap;

/** The kinds of coverage gaps. Their labels are logged, and services files name them. docs/troubleshooting.md describes each. */
public enum GapKind {
    CALL_AFTER_WINDOW,
    CALL_ALIAS,
    CALL_DURING_CHECK,
    CHANGED_POLL,
    CHECK_AFTER_LATER_REQUESTS,
    ENDLESS_CALLS,
    FIRST_REQUEST_CALL,
    INTERMITTENT_FAILURE,
    INTERRUPTED_CHECK,
    INTERRUPTED_WINDOW,
    INVALID_RESULTS,
    LONG_STREAM,
    OPAQUE_POLL,
    OUTSIDE_STATE,
    RECONNECTION_CALL,

    RESENT_COMMANDS,
    UNATTRIBUTED_EXIT,
    UNATTRIBUTED_REPLY,
    UNENFORCED_CRASH,
    UNKNOWN_SENDER,
    UNREPEATABLE_CALL,
    VANISHED_VIOLATION;

    /** Returns the name in kebab case. */
    public String getLabel() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    /** Returns a gap of this kind. The parameters are those of {@link CoverageGap}. */
    public CoverageGap createGap(String subject, String message, String remedy) {
        return new CoverageGap(getLabel(), subject, message, remedy);
    }

    public boolean isKindOf(CoverageGap gap) {
        return getLabel().equals(gap.kind());
    }
}
