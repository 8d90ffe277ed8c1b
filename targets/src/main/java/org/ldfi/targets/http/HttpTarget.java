package org.ldfi.targets.http;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.InputException;
import org.ldfi.model.RunNotes;
import org.ldfi.model.Target;
import org.ldfi.model.TargetException;
import org.ldfi.targets.ProvisionalAnswers;
import org.ldfi.targets.http.CopyPool.LeaseKind;

/**
 * Real services as a target. By default an answer is given only after the window for its late work has passed. After
 * {@link #deferLateWork}, answers are provisional and come at once. Thread-safe.
 */
final class HttpTarget implements Target, ProvisionalAnswers {

    private static final String JOURNAL_FILE = "unconfirmed.jsonl";

    private final TestBed bed;
    private final ExperimentJudge judge;
    private final LateWorkWatch watch;
    private volatile @Nullable ExperimentJournal journal;
    private volatile Map<Experiment, Boolean> inheritedAnswers = Map.of();

    private interface Action<T> {
        T perform() throws TargetException, IOException, InterruptedException;
    }

    HttpTarget(TestBed bed) {
        this.bed = bed;
        this.judge = new ExperimentJudge(bed, this::recordUnconfirmed);
        this.watch = new LateWorkWatch(bed);
    }

    void deferLateWork() {
        bed.isDeferred = true;
    }

    @Override
    public Evidence run(Experiment experiment) throws TargetException {
        return performAction(() -> {
            BaselineRecorder.verifyBaseline(bed, experiment);
            while (true) {
                Knowledge knowledge = bed.getKnowledge();
                if (bed.repeater.isOverdue()) {
                    bed.repeater.repeatExperiments(knowledge);
                }
                ExperimentJudge.Answer answer = judge.judgeExperiment(experiment);
                if (bed.isDeferred
                        || answer.isFinal()
                        || (watch.awaitWindow(knowledge, remaining -> {}) && bed.verifyPasses(knowledge))) {
                    // No caller asks for the notices of answers that are not deferred, so they travel with each answer.
                    return completeEvidence(
                            experiment,
                            answer.evidence(),
                            bed.isDeferred ? List.of() : listNotices(experiment::equals));
                }
            }
        });
    }

    @Override
    public Evidence runExploratory(Experiment experiment) throws TargetException {
        return performAction(() -> completeEvidence(experiment, judge.exploreExperiment(experiment), List.of()));
    }

    @Override
    public @Nullable String beginSearch(Path directory, boolean isResumed) {
        ExperimentJournal newJournal = new ExperimentJournal(directory.resolve(JOURNAL_FILE));
        journal = newJournal;
        inheritedAnswers = newJournal.readExperiments();
        if (!isResumed) {
            // No answer has been used yet, so earlier discoveries invalidate nothing.
            pollInvalidation();
        }
        return null;
    }

    @Override
    public @Nullable String pollInvalidation() {
        bed.getKnowledge();
        String reason = bed.invalidations.pollReason();
        String name = bed.names.pollChangedName();
        if (reason == null && name == null) {
            return null;
        }
        bed.watches.clearRequirements();
        bed.failures.clearAnswers();
        inheritedAnswers = Map.of();
        return reason == null ? "the name " + name + " proved not to identify one call in every run" : reason;
    }

    @Override
    public @Nullable String awaitConfirmation(Consumer<Duration> onWait) throws TargetException {
        performAction(() -> {
            try (TaskGroup tasks = new TaskGroup()) {
                inheritedAnswers.forEach(
                        (experiment, hasPassed) -> tasks.submitTask(() -> repeatAnswer(experiment, hasPassed)));
                tasks.awaitTasks();
            }
            return true;
        });
        while (true) {
            Knowledge knowledge = bed.getKnowledge();
            String invalidation = pollInvalidation();
            if (invalidation != null
                    || performAction(() -> watch.awaitWindow(knowledge, onWait)
                            && bed.interference.verifyAnswers(knowledge)
                            && bed.verifyPasses(knowledge))) {
                return invalidation;
            }
        }
    }

    private void repeatAnswer(Experiment experiment, boolean hasPassed)
            throws TargetException, IOException, InterruptedException {
        Evidence evidence = judge.judgeExperiment(experiment).evidence();
        boolean isPass = Boolean.TRUE.equals(evidence.passed())
                && Objects.requireNonNull(evidence.notes()).flakiness() == null;
        if (hasPassed && !isPass) {
            bed.invalidations.invalidateAnswers(
                    "[" + experiment.faults() + "] passed before the interruption, and does not now");
        }
    }

    @Override
    public Duration getLateWindow() {
        return bed.file.timing().lateWindow();
    }

    @Override
    public List<String> listNotices() {
        return listNotices(experiment -> true);
    }

    private List<String> listNotices(Predicate<Experiment> isListed) {
        return Stream.of(
                        bed.failures.listNotices(isListed).stream(),
                        bed.notices.stream(),
                        Remarks.describeBackgroundCalls(bed).stream(),
                        bed.repeater.describeMissedRate().stream())
                .flatMap(Function.identity())
                .toList();
    }

    @Override
    public void abortWork() {
        bed.pool.refuseLeases();
    }

    /** Adds the build's id and {@code notices}. The id is read after each answer, which shows a deployment during it. */
    private Evidence completeEvidence(Experiment experiment, Evidence evidence, List<String> notices)
            throws TargetException, IOException, InterruptedException {
        String buildId = bed.file.buildId() == null
                ? null
                : bed.withLease(
                        LeaseKind.SHARED, lease -> lease.copy().getProcesses().readBuildId());
        RunNotes notes = Objects.requireNonNull(evidence.notes());
        List<RunNotes.Remark> remarks = Stream.concat(
                        notes.remarks().stream(), notices.stream().map(Remarks::createRemark))
                .toList();
        return new Evidence(
                evidence.passed(),
                evidence.reason(),
                buildId,
                evidence.structured(),
                evidence.attributesTraced(),
                evidence.spans(),
                evidence.nondeterminism(),
                new RunNotes(remarks, notes.otherPoints(), notes.flakiness()).withExchanges(notes.exchanges()));
    }

    private void recordUnconfirmed(Experiment experiment, boolean hasPassed) {
        ExperimentJournal current = journal;
        if (current != null) {
            current.appendExperiment(experiment, hasPassed);
        }
    }

    private <T> T performAction(Action<T> action) throws TargetException {
        try {
            return action.perform();
        } catch (InputException e) {
            // Commands also fail because the system is being stopped.
            bed.pool.checkOpen();
            throw e;
        } catch (HiddenStateException e) {
            throw TargetException.ofInfrastructure(bed.file.sourceName() + ": " + e.getMessage());
        } catch (IOException e) {
            throw TargetException.ofInfrastructure("cannot run the services of " + bed.file.sourceName() + ": " + e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw TargetException.ofInfrastructure("interrupted while waiting for the services");
        }
    }
}
