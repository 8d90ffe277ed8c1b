package org.ldfi.targets.http;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Request;

/**
 * What one process has learned about the services, and all processes of the campaign need. It is logged as JSON. Equal ones are logged
 * once, so those that can recur have an {@code id}.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
sealed interface Discovery {
    /** An {@link Experiment} in JSON. */
    record ExperimentKey(long seed, Map<String, String> request, List<String> faults) {
        static ExperimentKey of(Experiment experiment) {
            return new ExperimentKey(
                    experiment.seed(),
                    experiment.request().attributes(),
                    experiment.faults().getIds());
        }

        Experiment toExperiment() {
            return new Experiment(seed, new Request(request), FaultSet.parse(faults));
        }
    }

    /** A run has failed. It is void if it has an {@code explanation}. */
    record FailedRun(
            UUID id,
            ExperimentKey experiment,
            String reason,
            boolean isFinal,
            @Nullable String explanation) implements Discovery {}

    /**
     * The check of a run has failed for {@code delaySeconds}, and is being repeated. A {@link FailedRun}, a {@link RepairedCheck}, late work
     * or a coverage gap follows, unless its process stops.
     */
    record FailedCheck(ExperimentKey experiment, long delaySeconds) implements Discovery {}

    /** A failed check has begun to pass after {@code delaySeconds}, and a resend or the runs without faults explain that. */
    record RepairedCheck(ExperimentKey experiment, long delaySeconds) implements Discovery {}

    /** The check of a run has failed in a shared window, which is being repeated. A {@link ResolvedSuspicion} follows, unless that is interrupted. */
    record Suspicion(UUID id, ExperimentKey experiment, String reason) implements Discovery {}

    /** Further windows have examined the {@link Suspicion} with {@code id}. */
    record ResolvedSuspicion(UUID id) implements Discovery {}

    /** The calls of a first run that later runs lack; see {@link FirstStartCalls}. */
    record UnmatchedCalls(UUID id, ExperimentKey experiment, List<FirstStartCalls.CallDigest> calls)
            implements Discovery {}

    /** The failures of {@code experiment} so far had another cause than its faults. */
    record ExplainedFailures(UUID id, ExperimentKey experiment, String explanation, boolean needsRefutation)
            implements Discovery {}

    /** The answers so far are invalid. */
    record Invalidation(UUID id, String reason) implements Discovery {}

    /** See {@link SettleTimes}. */
    record SettleTime(ExperimentKey experiment, long timeMs) implements Discovery {}

    /** See {@link UntracedCalls}. */
    record BackgroundCall(String callName) implements Discovery {}

    /** See {@link CallNames}. */
    record NamingRule(List<String> rule) implements Discovery {}

    /** See {@link CoverageGaps}. */
    record Gap(UUID id, String notice, boolean mayBeInterference) implements Discovery {}

    /** Some call comes only after many requests. */
    record RareCall() implements Discovery {}

    /** Only some later requests call {@code instance}. */
    record OccasionalInstance(String instance) implements Discovery {}

    /** The copies of the services have disturbed each other, so only one may run. */
    record SingleCopy() implements Discovery {}
}
