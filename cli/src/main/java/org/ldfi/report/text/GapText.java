package org.ldfi.report.text;

import org.apache.commons.lang3.StringUtils;
import org.ldfi.model.CoverageGap;
import org.ldfi.report.store.CampaignResult.WaivedGap;

/** The wording of coverage gaps, which the terminal and every report share. */
public final class GapText {
    private GapText() {}

    /** Ends with the kind and the subject, which a waiver names. */
    public static String describeGap(CoverageGap gap) {
        return "coverage gap: " + gap.message()
                + (gap.remedy().isEmpty() ? "" : ". " + StringUtils.capitalize(gap.remedy())) + formatKey(gap);
    }

    static String describeWaiver(WaivedGap waived) {
        return waived.gap().message() + formatKey(waived.gap()) + ". Reason: " + waived.reason();
    }

    private static String formatKey(CoverageGap gap) {
        return " [" + gap.kind() + (gap.subject().isEmpty() ? "" : ": " + gap.subject()) + "]";
    }
}
