package org.ldfi.report.text;

import static org.ldfi.report.text.Formats.formatCount;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.ldfi.report.store.CampaignResult;
import org.ldfi.report.store.StopReason;

/** The sentences that qualify a verdict. The terminal and every report show them directly under it. */
public final class ResultWarnings {
    private static final int MAX_LISTED_COUNT = 10;

    private ResultWarnings() {}

    /** Returns the warnings, most important first. */
    public static List<String> listWarnings(CampaignResult result) {
        List<String> warnings = new ArrayList<>();
        if (result.stopReason() != StopReason.COMPLETE) {
            warnings.add(describeStop(result.stopReason()) + " " + describeCoverage(result));
        }
        addList(
                warnings,
                "Unconfirmed failure: ",
                result.unconfirmedFailures().stream()
                        .map(ResultWarnings::describeFailure)
                        .toList());
        result.gaps().stream().map(GapText::describeGap).forEach(warnings::add);
        warnings.addAll(result.notices());
        addList(
                warnings,
                "Not tested, because it is not reached: ",
                Objects.requireNonNullElse(result.scope().unreachedSteps(), List.of()));
        return warnings;
    }

    private static String describeFailure(CampaignResult.UnconfirmedFailure failure) {
        return "[" + failure.faults() + "] with seed " + failure.seed() + " and request "
                + failure.request().attributes() + " failed (" + ResultText.describeReason(failure.reason()) + ")"
                + (failure.experimentCount() > 1
                        ? ", as did " + formatCount(failure.experimentCount() - 1, "other experiment")
                        : "");
    }

    /** Adds a warning for each of the first {@code items}, and one that counts the others. */
    private static void addList(List<String> warnings, String prefix, List<String> items) {
        items.stream().limit(MAX_LISTED_COUNT).forEach(item -> warnings.add(prefix + item));
        if (items.size() > MAX_LISTED_COUNT) {
            warnings.add(prefix + (items.size() - MAX_LISTED_COUNT) + " more, which result.json lists");
        }
    }

    private static String describeStop(StopReason reason) {
        return switch (reason) {
            case MAX_EXPERIMENTS ->
                "The budget of experiments ran out; repeat the command with a larger --max-experiments.";
            case MAX_DURATION -> "The time budget ran out; repeat the command with a larger --max-duration.";
            case CANCELLED -> "The campaign was cancelled or interrupted; repeat the command to resume it.";
            case NONDETERMINISTIC -> "Two runs of one experiment disagreed, so no conclusion of the search holds.";
            case FLAKY -> "The outcome of some fault sets kept varying, so they are neither findings nor passes.";
            case UNTESTED -> "Some work could not be tested; each coverage gap says what to change.";
            case MIXED_VERSIONS -> "The workers have different builds of the system under test.";
            case CLUSTER_UNAVAILABLE -> "The cluster could not be reached; the campaign's results are still on it.";
            case STILL_RUNNING ->
                "The campaign continues on the cluster; repeat the 'ldfi run' command to await its end.";
            default -> "The search did not finish.";
        };
    }

    private static String describeCoverage(CampaignResult result) {
        int size = result.findTrustedSize().orElse(0);
        if (size == 0) {
            return "Even a single fault may cause a failure that is not listed.";
        }
        return size == result.maxFaults()
                ? "This is not a pass."
                : "Only sets of up to " + formatCount(size, "fault")
                        + " were fully checked; larger sets may hide bugs.";
    }
}
