package org.ldfi.report.store;

import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.CoverageGap;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Request;
import org.ldfi.model.ScopeLimit;

/**
 * The content of {@code result.json}.
 *
 * @param completeUpTo the largest size at which the list of minimal failing sets is known to be complete
 * @param experimentCount distinct (seed, request, fault set) triples that ran, whatever they ran for
 * @param roundCount the longest chain of experiments of which each needed the result of the one before
 * @param findings confirmed findings, smallest fault set first
 * @param unconfirmedFailures the stored failures of an incomplete campaign that no finding accounts for
 * @param promises the target's promises on which the conclusions rest
 * @param notices what the user should know about this campaign, such as a withdrawn promise
 * @param gaps the open coverage gaps
 * @param limits what no experiment of this campaign could test
 */
public record CampaignResult(
        Verdict verdict,
        int maxFaults,
        @Nullable Integer completeUpTo,
        StopReason stopReason,
        Scope scope,
        long experimentCount,
        int roundCount,
        int requestClassCount,
        SetCounts setCounts,
        Instant startedAt,
        long durationMs,
        List<String> promises,
        List<String> notices,
        @OptionalKey List<CoverageGap> gaps,
        @OptionalKey List<WaivedGap> waivedGaps,
        @OptionalKey List<ScopeLimit> limits,
        List<FindingRecord> findings,
        @OptionalKey List<UnconfirmedFailure> unconfirmedFailures,
        List<ProgressSample> progress) {
    public CampaignResult {
        if (completeUpTo != null && (completeUpTo < 0 || completeUpTo > maxFaults)) {
            throw new IllegalArgumentException("complete_up_to is " + completeUpTo + ", expected 0 to " + maxFaults);
        }
        gaps = LegacyGaps.addGaps(gaps, notices);
        notices = LegacyGaps.removeGaps(notices);
    }

    /** The smallest of {@code experimentCount} experiments that have failed for one cause. */
    public record UnconfirmedFailure(
            FaultSet faults, long seed, Request request, String reason, long experimentCount) {}

    /** A coverage gap that does not prevent a verdict, because the user accepts it for {@code reason}. */
    public record WaivedGap(CoverageGap gap, String reason) {}

    /** Returns {@link #completeUpTo}, unless the target was nondeterministic, which voids every conclusion. */
    public Optional<Integer> findTrustedSize() {
        return Optional.ofNullable(stopReason == StopReason.NONDETERMINISTIC ? null : completeUpTo);
    }

    /**
     * What the verdict holds for.
     *
     * @param target the target's file name or command
     * @param targetVersion the version that the target reported, if any
     * @param uncoveredFaultKinds the kinds that ldfi can inject and this campaign did not
     * @param search {@code guarded} or {@code whole-run}
     * @param unreachedSteps the steps of a mesh that no sampled request reaches; null if the mesh is not known
     * @param given the faults that were in every run. They are in each stored set, and count toward no size of the result
     */
    public record Scope(
            String target,
            String targetDigest,
            @Nullable String targetVersion,
            List<Long> seeds,
            int requestCount,
            List<String> faultKinds,
            List<String> uncoveredFaultKinds,
            List<String> include,
            List<String> exclude,
            int maxCrashes,
            List<String> classBy,
            String search,
            @OptionalKey @Nullable List<String> unreachedSteps,
            @OptionalKey List<String> given) {}

    /**
     * How much of the answer ran and how much was derived from lineage. A set counts once for each seed and each group
     * of requests for which the search reported it.
     *
     * @param failingRun minimal failing sets that ran
     * @param failingPredicted minimal failing sets that were derived and did not run
     * @param audited derived sets that the audit ran and compared with their derivation
     */
    public record SetCounts(long failingRun, long failingPredicted, long audited) {}

    /** The state of the search {@code elapsedMs} after submission. */
    public record ProgressSample(
            long elapsedMs,
            @Nullable Integer completeUpTo,
            long candidateCount,
            long experimentCount,
            int findingCount) {}
}
