package org.ldfi.report.store;

import java.util.Collections;
import java.util.List;

/** A campaign's answer. A campaign that stopped early is {@link #INCOMPLETE}, even if it has findings. */
public enum Verdict {
    NO_BUG,
    BUGS_FOUND,
    INCOMPLETE;

    /** Returns the verdict of a campaign whose parts have {@code verdicts}. */
    public static Verdict combineVerdicts(List<Verdict> verdicts) {
        return verdicts.isEmpty() ? INCOMPLETE : Collections.max(verdicts);
    }
}
