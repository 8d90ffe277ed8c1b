package org.ldfi.targets.services.profile;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.CoverageGap;
import org.ldfi.model.Experiment;
import org.ldfi.targets.coverage.GapKind;
import org.ldfi.targets.services.checker.RunClassifier.DiscardReason;
import org.ldfi.targets.services.checker.RunClassifier.Sample;
import org.ldfi.targets.services.history.Failure;
import org.ldfi.targets.services.history.ResumeFailure;
import org.ldfi.targets.services.profile.ProfileUpdate.ExperimentKey;

/**
 * Every failure that a run has shown. It reaches the campaign's other processes and outlives the restarts of the search, so that a failure ends as a finding, as flaky, or
 * in a notice that says what refuted it. Thread-safe.
 */
public final class FailureLog {
    /** More notices of this kind would bury the others. */
    private static final int MAX_NOTICE_COUNT = 10;

    private final ProfileLog profileLog;
    private final CoverageGaps gaps;
    private final Map<Experiment, Entry> entriesByExperiment = new LinkedHashMap<>();

    /** The reasons of the failing answers of this process. One may combine an exit with another failure. */
    private final Set<String> answeredReasons = new HashSet<>();

    private static final class Entry {
        String reason = "";
        String explanation = "";
        /** The calls without trace context that {@link #reason} names. */
        List<String> untracedCalls = List.of();
        /** Whether work that follows the run could have made it pass. */
        boolean dependsOnLateWork;

        /** Whether a run that was to count has failed since the last answer. */
        boolean needsRefutation;

        /** Whether all that awaits a refutation is one failure after a crashed process had resumed. */
        boolean hasOnlyResumeFailure;

        int unexplainedCount;
        /** Those of the unexplained failures that this process has seen since its last answer without faults. */
        int unconfirmedCount;

        /** The ids of the logged failures since the latest that counted, including that one. */
        final List<UUID> latestRunIds = new ArrayList<>();

        /** The ids of the earlier ones, whose explanation does not cover the latest. */
        final Set<UUID> supersededRunIds = new HashSet<>();

        int passCountSinceFailure;
        /** Whether the current search has got a failing or flaky answer, and so reports it. */
        boolean isReported;
    }

    public FailureLog(ProfileLog profileLog, CoverageGaps gaps) {
        this.gaps = gaps;
        this.profileLog = profileLog;
    }

    public synchronized void addSample(Experiment experiment, Sample sample) {
        Failure failure = sample.run().failure();
        Entry entry = entriesByExperiment.get(experiment);
        if (failure != null) {
            addRunFailure(experiment, failure, sample.discardReason());
        } else if (entry != null && sample.isCounted()) {
            entry.passCountSinceFailure++;
        }
    }

    /** As {@link #addSample(Experiment, Sample)}, for an attempt with {@code version}. No number of passes refutes an exit, unless ldfi itself has stalled. */
    public synchronized void addSample(int version, Experiment experiment, Sample sample) {
        addSample(experiment, sample);
        Failure failure = sample.run().failure();
        if (failure != null
                && failure.isExit()
                && !sample.isCounted()
                && sample.discardReason() != DiscardReason.STALL
                && experiment.faults().size() > 0) {
            addUnattributedExit(version, failure);
        }
    }

    /** A confirmed {@code resume} explains the failure before it, if that was the only one of {@code experiment}. */
    public synchronized void addResumeFailure(Experiment experiment, ResumeFailure resume) {
        Entry entry = entriesByExperiment.get(experiment);
        if (resume.isConfirmed() && entry != null && entry.hasOnlyResumeFailure) {
            explainFailures(experiment, DiscardReason.RESUMED_PROCESS.description, false);
        } else {
            boolean isOnlyFailure = entry == null || (!entry.needsRefutation && entry.unexplainedCount == 0);
            addRunFailure(experiment, resume.failure(), DiscardReason.RESUMED_PROCESS);
            Objects.requireNonNull(entriesByExperiment.get(experiment)).hasOnlyResumeFailure = isOnlyFailure;
        }
    }

    /** Records the {@code failure} of a run that was to count. It does count unless it has a {@code discardReason}. */
    private void addRunFailure(Experiment experiment, Failure failure, @Nullable DiscardReason discardReason) {
        Entry entry = entriesByExperiment.get(experiment);
        ProfileUpdate.FailedRun run = new ProfileUpdate.FailedRun(
                UUID.randomUUID(),
                ExperimentKey.of(experiment),
                failure.reason(),
                failure.isFinal(),
                discardReason == null ? null : discardReason.description,
                failure.untracedCalls());
        // Further failures of the same kind change no decision of another process.
        if (entry == null || (discardReason == null ? entry.unexplainedCount == 0 : !entry.needsRefutation)) {
            profileLog.publishUpdate(run);
            addFailedRun(run);
        } else {
            requireRefutation(run);
        }
        Objects.requireNonNull(entriesByExperiment.get(experiment)).unconfirmedCount += discardReason == null ? 1 : 0;
    }

    /** Records a failure that this process or another has logged. */
    public synchronized void addFailedRun(ProfileUpdate.FailedRun run) {
        Entry entry = requireRefutation(run);
        if (run.explanation() == null) {
            entry.supersededRunIds.addAll(entry.latestRunIds);
            entry.latestRunIds.clear();
        }
        entry.latestRunIds.add(run.id());
    }

    private Entry requireRefutation(ProfileUpdate.FailedRun run) {
        closeGaps(run);
        Entry entry = updateEntry(
                run.experiment().toExperiment(), run.reason(), run.untracedCalls(), run.isFinal(), run.explanation());
        entry.needsRefutation = true;
        entry.hasOnlyResumeFailure = false;
        return entry;
    }

    /** The rules for a logged failure replace the pending gaps of its check. One that counts also explains an equal exit. */
    private void closeGaps(ProfileUpdate.FailedRun run) {
        Experiment experiment = run.experiment().toExperiment();
        if (run.explanation() != null) {
            closeCheckGaps(experiment, "the passes that must refute a void failure");
        } else if (experiment.faults().size() > 0) {
            gaps.closeByFinding(
                    opened -> opened.isPendingFor(experiment) || opened.gap().equals(createExitGap(run.reason())),
                    run.experiment());
        }
    }

    private void closeCheckGaps(Experiment experiment, String testName) {
        gaps.closeByTest(
                opened -> opened.isPendingFor(experiment) && GapKind.INTERRUPTED_CHECK.isKindOf(opened.gap()),
                testName);
    }

    /** Records an {@code exit} that any of several attempts with {@code version} may have caused. It is a gap until the failure of one experiment equals it. */
    public synchronized void addUnattributedExit(int version, Failure exit) {
        if (answeredReasons.stream().noneMatch(reason -> reason.contains(exit.reason()))
                && entriesByExperiment.entrySet().stream()
                        .noneMatch(item -> item.getKey().faults().size() > 0
                                && item.getValue().unexplainedCount > 0
                                && item.getValue().reason.equals(exit.reason()))) {
            gaps.openGap(version, createExitGap(exit.reason()));
        }
    }

    /** Records that the answer to {@code experiment} is {@code failure}, which explains each exit that it names. */
    public synchronized void addFinding(Experiment experiment, Failure failure) {
        answeredReasons.add(failure.reason());
        gaps.closeByFinding(
                opened -> GapKind.UNATTRIBUTED_EXIT.isKindOf(opened.gap())
                        && failure.reason().contains(opened.gap().subject()),
                ExperimentKey.of(experiment));
    }

    private static CoverageGap createExitGap(String reason) {
        return GapKind.UNATTRIBUTED_EXIT.createGap(
                reason,
                reason + " after runs with faults, and no set caused that again",
                "Correct that service, or remove 'stateless', so that each set gets new processes");
    }

    /** Records a failure. {@code explanation} is null unless something other than the fault set may have caused it. */
    public synchronized void addFailure(Experiment experiment, Failure failure, @Nullable String explanation) {
        updateEntry(experiment, failure.reason(), failure.untracedCalls(), failure.isFinal(), explanation);
    }

    private Entry updateEntry(
            Experiment experiment,
            String reason,
            List<String> untracedCalls,
            boolean isFinal,
            @Nullable String explanation) {
        Entry entry = entriesByExperiment.computeIfAbsent(experiment, key -> new Entry());
        entry.passCountSinceFailure = 0;
        if (explanation == null || entry.unexplainedCount == 0) {
            entry.reason = reason;
            entry.untracedCalls = untracedCalls;
            entry.explanation = Objects.requireNonNullElse(explanation, "");
            entry.dependsOnLateWork = !isFinal && (entry.unexplainedCount == 0 || entry.dependsOnLateWork);
        }
        entry.unexplainedCount += explanation == null ? 1 : 0;
        return entry;
    }

    /** Returns how many runs of {@code experiment} have failed for no other known cause than its faults. */
    public synchronized int countUnexplainedFailures(Experiment experiment) {
        Entry entry = entriesByExperiment.get(experiment);
        return entry == null ? 0 : entry.unexplainedCount;
    }

    /** Returns whether a failure of {@code experiment}, be it void or not, has not led to an answer yet. */
    public synchronized boolean needsRefutation(Experiment experiment) {
        Entry entry = entriesByExperiment.get(experiment);
        return entry != null && entry.needsRefutation;
    }

    /** Returns the reason of a failure of {@code experiment}, or an empty string. */
    public synchronized String getReason(Experiment experiment) {
        Entry entry = entriesByExperiment.get(experiment);
        return entry == null ? "" : entry.reason;
    }

    /** Records that the runs of {@code experiment} were judged before their work had ended. */
    synchronized void explainByLateWork(Experiment experiment) {
        closeCheckGaps(experiment, "runs that await the late work");
        Entry entry = entriesByExperiment.get(experiment);
        if (entry != null && entry.dependsOnLateWork) {
            explainFailures(experiment, "it was judged before its late work had ended", false);
        }
    }

    public synchronized void explainByBackgroundCall(String callName) {
        markFailuresVoid(entry -> entry.untracedCalls.contains(callName), "that call proved to be background traffic");
    }

    public synchronized void explainByInterference() {

        markFailuresVoid(entry -> true, "the copies of the services disturbed each other");
    }

    /** Records that the services of this process no longer work without faults. */
    public synchronized void explainByBrokenServices() {
        markFailuresVoid(
                entry -> entry.unconfirmedCount > 0 && entry.unconfirmedCount == entry.unexplainedCount,
                "the services of that worker then also failed without faults");
    }

    /** Some of the failures may have had another cause, so passes must still refute them. */
    private void markFailuresVoid(Predicate<Entry> isExplained, String explanation) {
        entriesByExperiment.forEach((experiment, entry) -> {
            if (isExplained.test(entry)) {
                explainFailures(experiment, explanation, entry.needsRefutation || entry.unexplainedCount > 0);
            }
        });
    }

    private void explainFailures(Experiment experiment, String explanation, boolean needsRefutation) {
        List<UUID> runIds = Objects.requireNonNull(entriesByExperiment.get(experiment)).latestRunIds;
        // With the id of the latest logged failure, each process that reads the log derives an equal explanation.
        ProfileUpdate.ExplainedFailures explained = new ProfileUpdate.ExplainedFailures(
                runIds.isEmpty() ? UUID.randomUUID() : runIds.get(runIds.size() - 1),
                ExperimentKey.of(experiment),
                explanation,
                needsRefutation);
        if (!runIds.isEmpty()) {
            profileLog.publishUpdate(explained);
        }
        addExplanation(explained);
    }

    public synchronized void addExplanation(ProfileUpdate.ExplainedFailures explained) {
        Entry entry = entriesByExperiment.get(explained.experiment().toExperiment());
        if (entry != null && !entry.supersededRunIds.contains(explained.id())) {
            entry.needsRefutation = explained.needsRefutation();
            entry.unexplainedCount = 0;
            entry.unconfirmedCount = 0;
            entry.explanation = explained.explanation();
        }
    }

    public synchronized void addAnswer(Experiment experiment, boolean isPass) {
        if (experiment.faults().size() == 0) {
            entriesByExperiment.values().forEach(other -> other.unconfirmedCount = 0);
        }
        Entry entry = entriesByExperiment.get(experiment);
        if (entry != null) {
            entry.isReported = !isPass;
            entry.needsRefutation = false;
        }
    }

    /** Records that a new search begins, which has no answers. */
    public synchronized void clearAnswers() {
        entriesByExperiment.values().forEach(entry -> entry.isReported = false);
    }

    /** Describes the failures of the experiments that {@code isListed} accepts, unless the search reports them itself. */
    public synchronized List<String> listNotices(Predicate<Experiment> isListed) {
        List<String> notices = entriesByExperiment.entrySet().stream()
                .filter(item -> isListed.test(item.getKey()) && !item.getValue().isReported)
                .sorted(Comparator.comparing(item -> item.getValue().unexplainedCount == 0))
                .map(item -> describeEntry(item.getKey(), item.getValue()))
                .collect(Collectors.toList());
        int otherCount = notices.size() - MAX_NOTICE_COUNT;
        if (otherCount > 0) {
            notices.subList(MAX_NOTICE_COUNT, notices.size()).clear();
            notices.add(otherCount + " more fault sets failed in a run and are no finding");
        }
        return notices;
    }

    private static String describeEntry(Experiment experiment, Entry entry) {
        return "a run of [" + experiment.faults() + "] failed (" + entry.reason + ")"
                + (entry.explanation.isEmpty() ? "" : ", but " + entry.explanation)
                + (entry.passCountSinceFailure == 0
                        ? "; it has not run since"
                        : "; its " + entry.passCountSinceFailure + " later runs passed");
    }
}
