package org.ldfi.targets.services.checker;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.ldfi.model.Fault;
import org.ldfi.targets.services.history.Baseline;
import org.ldfi.targets.services.history.Call;
import org.ldfi.targets.services.history.Observation;

/** Tells a spent retry budget from a defect that needs a lasting fault. Both fail one of several consecutive requests under that fault. */
public final class RetryBudgets {
    /** A survey of consecutive requests has room for a failure at the end of a burst, and for a second burst after it. */
    public static final int SURVEY_RUN_COUNT = 2 * RepeatPolicy.DETECTION_PASS_COUNT;

    /** A budget that keeps up with nearly all consecutive requests fails none that are this far apart. */
    public static final Duration PACED_INTERVAL = Duration.ofSeconds(1);

    private RetryBudgets() {}

    /** What a survey shows about a retry budget. */
    public enum Evidence {
        SPENT_BUDGET,
        NO_BUDGET,
        /** A budget that is being renewed and a periodic failure that begins late both give this sequence. See {@link #isRefilled}. */
        AMBIGUOUS
    }

    /**
     * Classifies whether the failures of {@code survey} come more often once they have begun, as they do when a budget is spent. A periodic or
     * random failure is about as rare after its first occurrence as before it. {@code earlierPassCount} passes preceded the failure of another series.
     * If the fault {@code meetsEveryRequest}, a budget that stays spent fails nearly all of them.
     */
    public static Evidence classifySurvey(int earlierPassCount, List<Observation> survey, boolean meetsEveryRequest) {
        List<Observation> laterRuns = listLaterRuns(survey);
        if (laterRuns.stream().allMatch(run -> run.failure() == null)) {
            return Evidence.NO_BUDGET;
        }
        int passCount = Math.min(earlierPassCount, countLeadingPasses(survey));
        if (isMuchMoreFrequent(laterRuns, passCount)) {
            return !meetsEveryRequest || computePassesPerFailure(laterRuns) < 0.5
                    ? Evidence.SPENT_BUDGET
                    : Evidence.AMBIGUOUS;
        }
        // A small token bucket fails only a little more often, but it never again lasts as long as when it was full.
        return countLongestStreak(laterRuns) < passCount ? Evidence.AMBIGUOUS : Evidence.NO_BUDGET;
    }

    /**
     * Returns whether {@code nextSeries}, which followed {@code survey} and requests without faults on the same processes, outlasts the streaks
     * after the first failure of {@code survey}. Those requests, or their time, renew a budget, but do not lengthen the period of a failure.
     */
    public static boolean isRefilled(List<Observation> survey, List<Observation> nextSeries) {
        int passCount = countLeadingPasses(nextSeries);
        return passCount > countLongestStreak(listLaterRuns(survey))
                || isMuchMoreFrequent(listLaterRuns(survey), passCount);
    }

    /**
     * Returns whether {@code survey}, in which the first attempt of each request fails, spends a budget within {@code maxPassCount} requests. An open
     * breaker would omit that attempt too.
     */
    public static boolean hasSpentBudget(List<Observation> survey, int maxPassCount) {
        int passCount = countLeadingPasses(survey);
        return passCount <= maxPassCount
                && classifySurvey(passCount, survey, true) != Evidence.NO_BUDGET
                && survey.get(passCount).firedFaults().size() > 0
                && hasOmittedRetry(survey.get(passCount), survey.subList(0, passCount));
    }

    /** The first bound excludes a short period, and the second most random failures. */
    private static boolean isMuchMoreFrequent(List<Observation> laterRuns, int passCount) {
        return computePassesPerFailure(laterRuns) < Math.min(passCount - 0.5, (passCount + 1) / 2.0);
    }

    private static double computePassesPerFailure(List<Observation> runs) {
        long failureCount = runs.stream().filter(run -> run.failure() != null).count();
        return (runs.size() - failureCount) / (failureCount + 1.0);
    }

    public static int countLeadingPasses(List<Observation> runs) {
        return (int) runs.stream().takeWhile(run -> run.failure() == null).count();
    }

    private static List<Observation> listLaterRuns(List<Observation> survey) {
        return survey.subList(Math.min(countLeadingPasses(survey) + 1, survey.size()), survey.size());
    }

    private static int countLongestStreak(List<Observation> runs) {
        int maxPassCount = 0;
        int passCount = 0;
        for (Observation run : runs) {
            passCount = run.failure() == null ? passCount + 1 : 0;
            maxPassCount = Math.max(maxPassCount, passCount);
        }
        return maxPassCount;
    }

    /** Returns whether {@code failedRun} reports an error, and lacks a call that another replica of a faulted service has answered in {@code earlierRuns}. */
    public static boolean hasOmittedRetry(Observation failedRun, List<Observation> earlierRuns) {
        return findOmittedRetry(failedRun, earlierRuns).isPresent();
    }

    /** Returns the first call of {@code earlierRuns} for which {@link #hasOmittedRetry} holds. */
    public static Optional<Call> findOmittedRetry(Observation failedRun, List<Observation> earlierRuns) {
        Set<String> faultedServices =
                failedRun.faults().faults().stream().map(Fault::getRealService).collect(Collectors.toSet());
        return streamOmittedCalls(failedRun, earlierRuns)
                .filter(call -> faultedServices.contains(call.getService()))
                .findFirst();
    }

    /** As {@link #hasOmittedRetry}, for a call that {@code baseline} does not make. */
    private static boolean hasOmittedFallback(Observation failedRun, List<Observation> earlierRuns, Baseline baseline) {
        Set<String> usualNames = collectAnsweredNames(baseline.runs());
        return streamOmittedCalls(failedRun, earlierRuns).anyMatch(call -> !usualNames.contains(call.callName()));
    }

    /** Returns whether {@link #hasOmittedRetry} or {@link #hasOmittedFallback} holds. */
    public static boolean hasOmittedCall(Observation failedRun, List<Observation> earlierRuns, Baseline baseline) {
        return hasOmittedRetry(failedRun, earlierRuns) || hasOmittedFallback(failedRun, earlierRuns, baseline);
    }

    /** A wrong answer under a status of 2xx is no mere omission. */
    private static Stream<Call> streamOmittedCalls(Observation failedRun, List<Observation> earlierRuns) {
        Set<String> answeredNames = collectAnsweredNames(List.of(failedRun));
        return streamAnsweredCalls(earlierRuns)
                .filter(call -> !failedRun.hasSuccessStatus() && !answeredNames.contains(call.callName()));
    }

    private static Set<String> collectAnsweredNames(List<Observation> runs) {
        return streamAnsweredCalls(runs).map(Call::callName).collect(Collectors.toSet());
    }

    private static Stream<Call> streamAnsweredCalls(List<Observation> runs) {
        return runs.stream().flatMap(Observation::streamCalls).filter(Call::isAnswered);
    }
}
