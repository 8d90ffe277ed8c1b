package org.ldfi.targets.services.profile;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.CoverageGap;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.GapClosure;
import org.ldfi.model.Request;
import org.ldfi.model.ScopeLimit;

/**
 * What one process has learned about the services, and all processes of the campaign need. It is logged as JSON. Equal ones are logged
 * once, so those that can recur have an {@code id}.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface ProfileUpdate {
    /** An {@link Experiment} in JSON. */
    record ExperimentKey(long seed, Map<String, String> request, List<String> faults) {
        public static ExperimentKey of(Experiment experiment) {
            return new ExperimentKey(
                    experiment.seed(),
                    experiment.request().attributes(),
                    experiment.faults().getIds());
        }

        public Experiment toExperiment() {
            return new Experiment(seed, new Request(request), FaultSet.parse(faults));
        }
    }

    /** A run has failed. It is void if it has an {@code explanation}. */
    record FailedRun(
            UUID id,
            ExperimentKey experiment,
            String reason,
            boolean isFinal,
            @Nullable String explanation,
            @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> untracedCalls)
            implements ProfileUpdate {}

    /** The calls of a first run that later runs lack; see {@link FirstStartCalls}. */
    record UnmatchedCalls(UUID id, ExperimentKey experiment, List<FirstStartCalls.CallDigest> calls)
            implements ProfileUpdate {}

    /** The failures of {@code experiment} so far had another cause than its faults. */
    record ExplainedFailures(UUID id, ExperimentKey experiment, String explanation, boolean needsRefutation)
            implements ProfileUpdate {}

    /** The answers so far are invalid. */
    record Invalidation(UUID id, String reason) implements ProfileUpdate {}

    /** See {@link SettleTimes}. */
    record SettleTime(ExperimentKey experiment, long timeMs) implements ProfileUpdate {}

    /** See {@link UntracedCalls}. */
    record BackgroundCall(String callName) implements ProfileUpdate {}

    /** See {@code CallNames}. */
    record NamingRule(List<String> rule) implements ProfileUpdate {}

    /** A run of {@code experiment} has failed for {@code failureSeconds}, and further runs are examining that. */
    record PendingFailure(ExperimentKey experiment, long failureSeconds) {}

    /** See {@link CoverageGaps}. A gap that is confirmed keeps its {@code id}, and has no {@code pendingFailure}. */
    record OpenedGap(
            UUID id,
            CoverageGap gap,
            boolean mayBeInterference,
            @Nullable PendingFailure pendingFailure) implements ProfileUpdate {
        public boolean isPendingFor(Experiment experiment) {
            return pendingFailure != null && pendingFailure.experiment().equals(ExperimentKey.of(experiment));
        }
    }

    /**
     * Closes the {@link OpenedGap} with {@code id}, by a {@code finding} or else by the test with {@code testName}.
     *
     * @param gap null if it was pending, and so is no part of the verdict
     */
    record ClosedGap(
            UUID id, @Nullable CoverageGap gap, @Nullable ExperimentKey finding, String testName)
            implements ProfileUpdate {
        GapClosure toClosure() {
            return finding == null
                    ? new GapClosure.FurtherTest(testName)
                    : new GapClosure.Finding(finding.toExperiment());
        }
    }

    /** The services file waives {@code gap}. */
    record WaivedGap(CoverageGap gap, String reason) implements ProfileUpdate {}

    /** The verdict must state {@code limit}. Other processes do not read it. */
    record Limit(ScopeLimit limit) implements ProfileUpdate {}

    /** Some call comes only after many requests. */
    record RareCall() implements ProfileUpdate, ProfileFact {}

    /** Only some later requests call {@code instance}. */
    record OccasionalInstance(String instance) implements ProfileUpdate, ProfileFact {}

    /** The copies of the services have disturbed each other, so only one may run. */
    record SingleCopy() implements ProfileUpdate {}

    /** An answer that was given while several copies ran; see {@code InterferenceCheck}. With {@code isLate}, it failed only in a window. */
    record UnverifiedAnswer(UUID id, ExperimentKey experiment, int phase, boolean hasFailed, boolean isLate)
            implements ProfileUpdate {}

    /** Requests have written these paths; see {@link LoggedFiles}. The {@code newPaths} did not exist after the first start. */
    record WrittenFiles(List<String> newPaths, List<String> changedPaths) implements ProfileUpdate {}

    /** Every start must hide the {@link WrittenFiles}, apart from {@code requiredPaths}. */
    record ColdStarts(List<String> requiredPaths) implements ProfileUpdate {}
}
