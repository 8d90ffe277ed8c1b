package org.ldfi.targets.http;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.InputException;
import org.ldfi.model.Target;
import org.ldfi.model.TargetException;
import org.ldfi.targets.ProvisionalAnswers;

/**
 * Real services as a target. By default an answer is given only after the window for its late work has passed. After
 * {@link #deferLateWork}, answers are provisional and come at once. Thread-safe.
 */
final class HttpTarget implements Target, ProvisionalAnswers {

    private static final String CODE_PIN_FILE = "code-checksums.json";

    private final TestBed bed;
    private final CodePin codePin;
    private final AtomicReference<@Nullable String> codeChange = new AtomicReference<>();
    private final ExperimentJudge judge;
    private final LateWorkWatch watch;
    private volatile boolean isDeferred;
    private volatile @Nullable String buildId;
    private volatile @Nullable ExperimentJournal journal;
    private volatile List<Experiment> inheritedExperiments = List.of();

    private interface Action<T> {
        T perform() throws TargetException, IOException, InterruptedException;
    }

    HttpTarget(TestBed bed) {
        this.bed = bed;
        this.codePin = new CodePin(bed.file);
        this.judge = new ExperimentJudge(bed, this::recordUnwatched);
        this.watch = new LateWorkWatch(bed);
    }

    void deferLateWork() {
        isDeferred = true;
    }

    @Override
    public Evidence run(Experiment experiment) throws TargetException {
        return performAction(() -> {
            BaselineRecorder.verifyBaseline(bed, experiment);
            while (true) {
                Knowledge knowledge = bed.getKnowledge();
                Evidence evidence = judge.judgeExperiment(experiment);
                if (isDeferred || isFinal(evidence) || watch.awaitWindow(knowledge, remaining -> {})) {
                    readBuildId(experiment.faults().size() == 0);
                    return addBuildId(evidence);
                }
            }
        });
    }

    @Override
    public void useJournal(Path file) {
        journal = new ExperimentJournal(file);
        inheritedExperiments = new ExperimentJournal(file).readExperiments();
        // No answer has been used yet, so earlier changes invalidate nothing.
        if (inheritedExperiments.isEmpty()) {
            pollInvalidation();
        }
        codeChange.set(codePin.pinCode(file.resolveSibling(CODE_PIN_FILE)));
    }

    @Override
    public @Nullable String pollInvalidation() {
        bed.getKnowledge();
        String change = bed.settleTimes.pollChange();
        String name = bed.names.pollChangedName();
        String background = bed.untraced.pollChange();
        change = change == null ? background : change;
        String reduction = bed.pool.pollChange();
        change = reduction == null ? change : reduction;
        String changedCode = codeChange.getAndSet(null);
        change = changedCode == null ? change : changedCode;
        if (change == null && name == null) {
            return null;
        }
        bed.watches.clearRequirements();
        inheritedExperiments = List.of();
        return change == null ? "the name " + name + " proved not to identify one call in every run" : change;
    }

    @Override
    public @Nullable String awaitConfirmation(Consumer<Duration> onWait) throws TargetException {
        performAction(() -> {
            LateWorkWatch.runInParallel(inheritedExperiments.stream()
                    .<Callable<Boolean>>map(experiment -> () -> isFinal(judge.judgeExperiment(experiment)))
                    .toList());

            return true;
        });
        while (true) {
            Knowledge knowledge = bed.getKnowledge();
            String invalidation = pollInvalidation();
            if (invalidation != null
                    || performAction(
                            () -> watch.awaitWindow(knowledge, onWait) && bed.interference.verifyAnswers(knowledge))) {
                codePin.checkUnchanged();

                return invalidation;
            }
        }
    }

    /** A campaign's runs without faults read it again, which shows a deployment during the campaign. */
    private void readBuildId(boolean mustRefresh) throws TargetException, IOException, InterruptedException {
        if (bed.file.buildId() != null && (buildId == null || mustRefresh)) {
            buildId = bed.withLease(
                    false, false, lease -> lease.copy().getProcesses().readBuildId());
        }
    }

    private Evidence addBuildId(Evidence evidence) {
        return new Evidence(
                evidence.passed(),
                evidence.reason(),
                buildId,
                evidence.structured(),
                evidence.attributesTraced(),
                evidence.spans(),
                evidence.nondeterminism(),
                evidence.notes());
    }

    private void recordUnwatched(Experiment experiment) {
        ExperimentJournal current = journal;
        if (current != null) {
            current.appendExperiment(experiment);
        }
    }

    /** Late work cannot undo a failed response, but it can change what the check command sees. */
    private static boolean isFinal(Evidence evidence) {
        return evidence.nondeterminism() != null
                || (Boolean.FALSE.equals(evidence.passed())
                        && !evidence.spans().get(0).result().equals(OutcomeCheck.CHECK_FAILED));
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
