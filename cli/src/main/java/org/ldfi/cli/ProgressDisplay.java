package org.ldfi.cli;

import static org.ldfi.report.text.Formats.formatCount;
import static org.ldfi.report.text.Formats.formatDuration;

import java.io.PrintWriter;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.ldfi.campaign.CampaignClient;
import org.ldfi.campaign.proto.Blocker;
import org.ldfi.campaign.proto.CampaignStatus;
import org.ldfi.campaign.proto.CampaignSummary;
import org.ldfi.model.RunNotes;
import org.ldfi.report.text.Formats;
import org.ldfi.report.text.ResultText;
import org.ldfi.solver.Finding;
import org.ldfi.solver.SearchOptions;

/** Shows a running campaign: one line that is redrawn on a terminal, and occasional plain lines elsewhere. */
final class ProgressDisplay implements AutoCloseable {
    static final Duration UPDATE_INTERVAL = Duration.ofMillis(250);

    private static final String ERASE_LINE = "\r\033[K";
    private static final String DISABLE_WRAP = "\033[?7l";
    private static final String ENABLE_WRAP = "\033[?7h";
    private static final long FIRST_PLAIN_LINE_MS = 1_000;
    private static final long MIN_PLAIN_INTERVAL_MS = 5_000;
    private static final long MAX_PLAIN_INTERVAL_MS = 300_000;
    private static final long RATE_WINDOW_MS = 120_000;
    private static final long MIN_RATE_WINDOW_MS = 5_000;
    private static final long MIN_BURST_COUNT = 3;
    private static final long MIN_SHOWN_TIME_LEFT_MS = 1_000;
    private static final double RANGE_FACTOR = 2;

    /** The last sets of a proof can take most of its time, so above this share only its jobs show the progress. */
    private static final double MAX_SHOWN_DECIDED_SHARE = 0.99;
    /** A campaign that ends sooner shows its findings in the summary alone. */
    private static final long FIRST_FINDING_LINE_MS = 30_000;
    /** A system that was never hardened has hundreds of findings, which the summary groups into problems. */
    private static final int MAX_FINDING_LINE_COUNT = 20;

    private final PrintWriter err;
    private final Set<String> shownFindingIds = new HashSet<>();
    private final boolean isTerminal;
    private final Deque<CampaignSummary> recentSummaries = new ArrayDeque<>();
    private Set<String> shownMessages = Set.of();
    private long nextPlainLineMs = FIRST_PLAIN_LINE_MS;

    ProgressDisplay(PrintWriter err, boolean isTerminal) {
        this.err = err;
        this.isTerminal = isTerminal;
    }

    /** The launcher sets the property, because Java 17 cannot tell whether standard error is a terminal. */
    static ProgressDisplay create(PrintWriter err) {
        return new ProgressDisplay(err, Boolean.getBoolean("ldfi.terminal"));
    }

    void showStatus(CampaignStatus status) {
        CampaignSummary summary = status.getSummary();
        recentSummaries.add(summary);
        long windowMs = Math.max(RATE_WINDOW_MS, 2 * getMinRateWindowMs(summary));
        while (summary.getElapsedMs() - recentSummaries.getFirst().getElapsedMs() > windowMs
                || recentSummaries.getFirst().getCurrentSize() != summary.getCurrentSize()) {
            recentSummaries.removeFirst();
        }
        List<String> messages = listMessages(status);
        messages.stream().filter(message -> !shownMessages.contains(message)).forEach(this::printMessage);
        shownMessages = new HashSet<>(messages);

        if (summary.getElapsedMs() >= FIRST_FINDING_LINE_MS && shownFindingIds.size() < MAX_FINDING_LINE_COUNT) {
            for (Finding finding : CampaignClient.decodeFindings(status)) {
                if (shownFindingIds.size() < MAX_FINDING_LINE_COUNT && shownFindingIds.add(finding.id())) {
                    printMessage("Found " + describeFinding(finding));
                }
            }
        }

        String line = formatLine(summary, recentSummaries.getFirst());
        if (isTerminal) {
            err.print(ERASE_LINE + DISABLE_WRAP + line + ENABLE_WRAP);
            err.flush();
        } else if (summary.getElapsedMs() >= nextPlainLineMs) {
            err.println(line);
            nextPlainLineMs = summary.getElapsedMs()
                    + Math.min(MAX_PLAIN_INTERVAL_MS, Math.max(MIN_PLAIN_INTERVAL_MS, summary.getElapsedMs() / 10));
        }
    }

    void printMessage(String message) {
        err.println((isTerminal ? ERASE_LINE : "") + Formats.sanitizeText(message));
    }

    @Override
    public void close() {
        if (isTerminal) {
            err.print(ERASE_LINE);
            err.flush();
        }
    }

    /** Returns the notices, and the conditions that delay the verdict with their remedies. */
    static List<String> listMessages(CampaignStatus status) {
        List<String> messages = new ArrayList<>();
        // A service that is untested now may get its faults later, so only the result lists those.
        status.getNoticesList().stream()
                .filter(notice -> !notice.startsWith(RunNotes.UNTESTED_PREFIX))
                .forEach(notice -> messages.add("Notice: " + notice));
        status.getVerdictBlockersList().forEach(blocker -> messages.add("No verdict yet: " + describeBlocker(blocker)));
        if (status.hasStall()) {
            messages.add("Stalled: " + describeBlocker(status.getStall()));
        }
        return messages;
    }

    static String describeFinding(Finding finding) {
        return finding.id() + "  "
                + ResultText.describeReason(finding.judgement().reason()) + ": "
                + finding.experiment().faults();
    }

    static String describeBlocker(Blocker blocker) {
        return blocker.getReason() + (blocker.getRemedy().isEmpty() ? "" : "; " + blocker.getRemedy());
    }

    /** Formats {@code current}, with the time left at the rate since {@code earlier}. */
    static String formatLine(CampaignSummary current, CampaignSummary earlier) {
        return "[" + formatDuration((double) current.getElapsedMs()) + "] size " + current.getCurrentSize() + "/"
                + current.getMaxFaults() + ", " + formatCount(current.getPendingCandidateCount(), "candidate") + ", "
                + formatCount(current.getExperimentCount(), "experiment") + ", "
                + formatCount(current.getConfirmedFindingCount(), "finding")
                + formatProof(current) + formatTimeLeft(current, earlier);
    }

    private static String formatProof(CampaignSummary summary) {
        if (!summary.hasProofDecidedShare()) {
            return "";
        }
        double share = summary.getProofDecidedShare();
        String decided =
                ", " + BigDecimal.valueOf(100 * share).setScale(2, RoundingMode.DOWN) + "% of the sets decided";
        return Formats.sanitizeText((share > MAX_SHOWN_DECIDED_SHARE ? "" : decided)
                + ", " + formatCount(summary.getProofFinishedJobCount(), "solver job") + " done, at least "
                + formatCount(summary.getProofRemainingJobCount(), "job") + " left"
                + (summary.getProofService().isEmpty() ? "" : ", now in " + summary.getProofService())
                + (summary.getProofCounter().isEmpty() ? "" : ", counter " + summary.getProofCounter()));
    }

    /**
     * Returns a range only where the remaining work is known: in the last size of a whole-run search, which runs every
     * candidate. Elsewhere results open an unknown number of further tasks.
     */
    private static String formatTimeLeft(CampaignSummary current, CampaignSummary earlier) {
        long intervalMs = current.getElapsedMs() - earlier.getElapsedMs();
        long finishedCount = current.getExperimentCount() - earlier.getExperimentCount();
        if (!current.getSearchMode().equals(SearchOptions.Mode.WHOLE_RUN.name())
                || current.getCurrentSize() < current.getMaxFaults()
                || finishedCount <= 0
                || intervalMs < Math.max(MIN_RATE_WINDOW_MS, getMinRateWindowMs(current))) {
            return "";
        }
        double timeMs = (double) current.getPendingCandidateCount() * intervalMs / finishedCount;
        // The last experiments leave workers idle, and their findings are confirmed one experiment later.
        double maxTimeMs = RANGE_FACTOR * timeMs + getMinRateWindowMs(current);
        return timeMs < MIN_SHOWN_TIME_LEFT_MS
                ? ""
                : ", " + formatDuration(timeMs / RANGE_FACTOR) + " to " + formatDuration(maxTimeMs) + " left";
    }

    /** Slow experiments finish in bursts, so a rate means little until several have run one after another. */
    private static long getMinRateWindowMs(CampaignSummary summary) {
        return MIN_BURST_COUNT * summary.getExperimentTimeMs() / Math.max(1, summary.getExperimentCount());
    }
}
