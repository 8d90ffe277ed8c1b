package org.ldfi.report.compare;

import java.util.List;
import java.util.stream.Stream;
import org.ldfi.model.Experiment;

/**
 * Whether a pin or a baseline covers a finding. The finding's status and the exit code both follow from it.
 *
 * @param clause why the finding is not covered; otherwise empty
 * @param witnesses the failing experiments whose fault sets or counts are not covered, if those are the reason
 */
public record Decision(Kind kind, String clause, List<Experiment> witnesses) {
    public static final Decision COVERED = new Decision(Kind.COVERED, "", List.of());

    /** In the order of severity. */
    public enum Kind {
        COVERED,
        UNPROVEN,
        EXCEEDS
    }

    public static Decision ofExcess(String clause) {
        return new Decision(Kind.EXCEEDS, clause, List.of());
    }

    static Decision ofExcess(String clause, Experiment witness) {
        return new Decision(Kind.EXCEEDS, clause, List.of(witness));
    }

    static Decision ofMissingProof(String clause) {
        return new Decision(Kind.UNPROVEN, clause, List.of());
    }

    public boolean isCovered() {
        return kind == Kind.COVERED;
    }

    /** Returns the more severe of the two decisions, and this one if they are equally severe, with the witnesses of both. */
    public Decision combineWith(Decision other) {
        Decision severe = other.kind.compareTo(kind) > 0 ? other : this;
        return new Decision(
                severe.kind,
                severe.clause,
                Stream.concat(witnesses.stream(), other.witnesses.stream())
                        .distinct()
                        .toList());
    }
}
