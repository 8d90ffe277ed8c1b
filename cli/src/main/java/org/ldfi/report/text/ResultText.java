package org.ldfi.report.text;

import static org.ldfi.report.text.Formats.formatCount;

import org.ldfi.report.store.CampaignResult;
import org.ldfi.report.store.StopReason;
import org.ldfi.report.store.StoreJson;

/** The wording of a campaign's verdict and of a failure's reason, which the terminal and every report share. */
public final class ResultText {
    private ResultText() {}

    /** Returns one line that starts with the verdict's name in capitals and a colon. */
    public static String describeVerdict(CampaignResult result) {
        String findings = formatCount(result.findings().size(), "finding");
        String maxFaults = formatCount(result.maxFaults(), "fault");
        return switch (result.verdict()) {
            case NO_BUG -> "PASS: no bug up to " + maxFaults;
            case BUGS_FOUND -> "BUGS FOUND: " + findings + ", complete up to " + maxFaults;
            case INCOMPLETE ->
                "INCOMPLETE (" + StoreJson.toLabel(result.stopReason()) + "): " + describeCompleteSize(result)
                        + "no verdict for up to " + maxFaults
                        + (result.findings().isEmpty() ? "" : "; " + findings + " so far");
        };
    }

    private static String describeCompleteSize(CampaignResult result) {
        int size = result.findTrustedSize().orElse(0);
        return size == 0 || size == result.maxFaults() ? "" : "complete up to " + formatCount(size, "fault") + ", ";
    }

    /** Returns the words before a count of requests or sets, which only a complete search knows exactly. */
    public static String describeBound(CampaignResult result) {
        return result.stopReason() == StopReason.COMPLETE ? "" : "at least ";
    }

    /** Rewords the terms of the evidence format in a stored reason, which cannot change because replay compares it. */
    public static String describeReason(String reason) {
        return reason.replace("fewer children than child_count", "lost child spans")
                .replace("more children than child_count", "more child spans than were started");
    }
}
