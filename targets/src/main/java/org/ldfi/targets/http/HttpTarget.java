package org.ldfi.targets.http;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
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
import org.ldfi.targets.http.ExclusiveAccess.Action;
import org.ldfi.targets.http.ExperimentJudge.AnswerMode;

/**
 * Real services as a target. An answer is final: it is given after the window for its late work. Only a discovery about all runs, such
 * as a call's name, can still invalidate it. Thread-safe.
 */
final class HttpTarget implements Target, ProvisionalAnswers {

    /** Earlier releases stored passes before their window, and listed some of them in this file. */
    private static final String JOURNAL_FILE = "unconfirmed.jsonl";

    private final TestBed bed;
    private final ExperimentJudge judge;
    private final AddressRouting routing;

    private volatile boolean skipsLateWork;

    HttpTarget(TestBed bed) {
        this.bed = bed;
        this.judge = new ExperimentJudge(bed);
        this.routing = new AddressRouting(bed, judge);
    }

    @Override
    public void skipLateWork() {
        skipsLateWork = true;
    }

    @Override
    public Evidence run(Experiment experiment) throws TargetException {
        return judgeExperiment(experiment, skipsLateWork ? AnswerMode.UNWATCHED : AnswerMode.REQUIRED);
    }

    @Override
    public Evidence runTentative(Experiment experiment) throws TargetException {
        return judgeExperiment(experiment, AnswerMode.TENTATIVE);
    }

    private Evidence judgeExperiment(Experiment experiment, AnswerMode mode) throws TargetException {
        return performAction(() -> {
            Evidence evidence = routing.judgeExperiment(experiment, mode);
            bed.recordAnswer();
            Experiment localExperiment = bed.getKnowledge().aliases.resolveExperiment(experiment);
            return completeEvidence(
                    evidence, bed.discoveries.isPolled ? List.of() : listNotices(localExperiment::equals));
        });
    }

    @Override
    public Evidence runExploratory(Experiment experiment) throws TargetException {
        return performAction(() ->
                completeEvidence(routing.performWithoutSwaps(() -> judge.exploreExperiment(experiment)), List.of()));
    }

    @Override
    public void beginSearch(Path directory, boolean isResumed) {
        bed.isResumed.set(isResumed);
        if (!isResumed) {
            // No answer has been used yet, so earlier discoveries invalidate nothing.
            pollInvalidation();
        } else if (Files.exists(directory.resolve(JOURNAL_FILE))) {
            bed.invalidations.invalidateAnswers(
                    "an earlier release of ldfi stored passes without awaiting their late work");
        }
    }

    @Override
    public @Nullable String pollInvalidation() {
        String reason = pollReason();
        if (reason != null) {
            bed.clearAnswers();
        }
        return reason;
    }

    private @Nullable String pollReason() {
        bed.getKnowledge();
        String reason = bed.invalidations.pollReason();
        String name = bed.names.pollChangedName();
        return reason == null && name != null ? TestBed.describeChangedName(name) : reason;
    }

    @Override
    public @Nullable String awaitConfirmation() throws TargetException {
        while (true) {
            Knowledge knowledge = bed.getKnowledge();
            String invalidation = pollInvalidation();
            if (invalidation != null || performAction(() -> bed.interference.verifyAnswers(knowledge))) {
                return invalidation;
            }
        }
    }

    @Override
    public Duration getLateWindow() {
        return bed.file.timing().lateWindow();
    }

    @Override
    public List<String> listNotices() {
        bed.getKnowledge();
        return listNotices(experiment -> true);
    }

    private List<String> listNotices(Predicate<Experiment> isListed) {
        return Stream.of(
                        bed.failures.listNotices(isListed).stream(),
                        bed.notices.stream(),
                        Remarks.listGaps(bed).stream(),
                        Remarks.describeBackgroundCalls(bed).stream())
                .flatMap(Function.identity())
                .toList();
    }

    @Override
    public void abortWork() {
        bed.pool.refuseLeases();
    }

    /** Adds the build's id and {@code notices}. The id is read after each answer, which shows a deployment during it. */
    private Evidence completeEvidence(Evidence evidence, List<String> notices)
            throws TargetException, IOException, InterruptedException {
        String buildId = readBuildId();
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

    private @Nullable String readBuildId() throws TargetException, IOException, InterruptedException {
        return bed.file.buildId() == null
                ? null
                : bed.withLease(
                        bed.file.isStateless() ? LeaseKind.SHARED_CONTROL : LeaseKind.CONTROL,
                        lease -> lease.copy().getProcesses().readBuildId());
    }

    private <T> T performAction(Action<T> action) throws TargetException {
        Action<T> actionWithBuildId = () -> {
            if (bed.discoveries.buildId == null) {
                bed.discoveries.buildId = Objects.requireNonNullElse(readBuildId(), "");
            }
            return action.perform();
        };
        try {
            // One turn for the whole action saves a start for each of its leases.
            return bed.exclusiveAccess.mustStopIdleServices()
                    ? bed.exclusiveAccess.performAction(actionWithBuildId)
                    : actionWithBuildId.perform();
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
