package org.ldfi.report.compare;

import org.jspecify.annotations.Nullable;
import org.ldfi.model.Experiment;

/**
 * Whether a pin or a baseline covers a finding. The finding's status and the exit code both follow from it.
 *
 * @param clause why the finding is not covered; otherwise empty
 * @param witness a failing experiment whose fault set is not covered, if that is the reason
 */
public record Decision(Kind kind, String clause, @Nullable Experiment witness) {
    public static final Decision COVERED = new Decision(Kind.COVERED, "", null);

    /** In the order of severity. */
    public enum Kind {
        COVERED,
        UNPROVEN,
        EXCEEDS
    }

    public static Decision ofExcess(String clause) {
        return new Decision(Kind.EXCEEDS, clause, null);
    }

    static Decision ofMissingProof(String clause) {
        return new Decision(Kind.UNPROVEN, clause, null);
    }

    public boolean isCovered() {
        return kind == Kind.COVERED;
    }

    /** Returns the more severe of the two decisions, and this one if they are equally severe. */
    public Decision combineWith(Decision other) {
        return other.kind.compareTo(kind) > 0 ? other : this;
    }
}
