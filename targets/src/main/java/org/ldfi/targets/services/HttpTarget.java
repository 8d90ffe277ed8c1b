package org.ldfi.targets.services;

import java.io.IOException;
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
import org.ldfi.targets.services.history.HiddenStateException;
import org.ldfi.targets.services.judge.AddressRouting;
import org.ldfi.targets.services.judge.ExperimentJudge;
import org.ldfi.targets.services.judge.ExperimentJudge.AnswerMode;
import org.ldfi.targets.services.judge.Remarks;
import org.ldfi.targets.services.process.SandboxPool.LeaseKind;
import org.ldfi.targets.services.profile.RunCache;
import org.ldfi.targets.services.run.ExclusiveAccess.Action;
import org.ldfi.targets.services.run.ServiceEnvironment;

/**
 * Real services as a target. An answer is final: it is given after the window for its late work. Only a discovery about all runs, such
 * as a call's name, can still invalidate it. Thread-safe.
 */
final class HttpTarget implements Target {
    private final ServiceEnvironment environment;
    private final ExperimentJudge judge;
    private final AddressRouting routing;
    final EarlyAnswers earlyAnswers;

    private volatile boolean skipsLateWork;

    HttpTarget(ServiceEnvironment environment) {
        this.environment = environment;
        this.judge = new ExperimentJudge(environment);
        this.routing = new AddressRouting(environment, judge);
        this.earlyAnswers = new EarlyAnswers(
                environment, (experiment, mode) -> completeEvidence(routing.judgeExperiment(experiment, mode)));
    }

    void skipLateWork() {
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
            Evidence evidence = earlyAnswers.getAnswer(experiment, mode);
            environment.recordAnswer();
            Experiment localExperiment = environment.getCache().aliases.resolveExperiment(experiment);
            RunNotes notes = Objects.requireNonNull(evidence.notes());
            List<RunNotes.Remark> remarks = Stream.concat(
                            notes.remarks().stream(), listRemarks(localExperiment::equals).stream())
                    .toList();
            return copyEvidence(evidence, evidence.version(), notes.withRemarks(remarks));
        });
    }

    @Override
    public Evidence runExploratory(Experiment experiment) throws TargetException {
        return performAction(
                () -> completeEvidence(routing.performWithoutSwaps(() -> judge.exploreExperiment(experiment))));
    }

    boolean hasUnverifiedAnswers() {
        return judge.interference.hasUnverifiedAnswers();
    }

    /** Returns when the answers so far are verified, or invalid. */
    void verifyAnswers() throws TargetException {
        earlyAnswers.resetAnswers(null);
        // A new process first reads the log, whose earlier restarts are over.
        performAction(environment::getCache);
        int restartCount = environment.getRestartCount();
        while (true) {
            RunCache cache = environment.getCache();
            if (environment.getRestartCount() != restartCount
                    || performAction(() -> judge.interference.verifyAnswers(cache))) {
                return;
            }
        }
    }

    private List<RunNotes.Remark> listRemarks(Predicate<Experiment> isListed) {
        Stream<String> notices = Stream.of(
                        environment.failures.listNotices(isListed).stream(),
                        environment.notices.stream(),
                        Remarks.describeBackgroundCalls(environment).stream())
                .flatMap(Function.identity());
        return Stream.concat(notices.map(Remarks::createRemark), Remarks.listGaps(environment).stream())
                .toList();
    }

    /** Adds the build's id. It is read after each answer, which shows a deployment during it. */
    private Evidence completeEvidence(Evidence evidence) throws TargetException, IOException, InterruptedException {
        return copyEvidence(evidence, readBuildId(), evidence.notes());
    }

    private static Evidence copyEvidence(Evidence evidence, @Nullable String buildId, @Nullable RunNotes notes) {
        return new Evidence(
                evidence.passed(),
                evidence.reason(),
                buildId,
                evidence.structured(),
                evidence.attributesTraced(),
                evidence.spans(),
                evidence.nondeterminism(),
                notes);
    }

    private @Nullable String readBuildId() throws TargetException, IOException, InterruptedException {
        return environment.file.buildId() == null
                ? null
                : environment.withLease(
                        environment.file.isStateless() ? LeaseKind.SHARED_CONTROL : LeaseKind.CONTROL,
                        lease -> lease.sandbox().getProcesses().readBuildId());
    }

    private <T> T performAction(Action<T> action) throws TargetException {
        Action<T> actionWithBuildId = () -> {
            if (environment.profileLog.buildId == null) {
                environment.profileLog.buildId = Objects.requireNonNullElse(readBuildId(), "");
            }
            return action.perform();
        };
        try {
            // One turn for the whole action saves a start for each of its leases.
            return environment.exclusiveAccess.mustStopIdleServices()
                    ? environment.exclusiveAccess.performAction(actionWithBuildId)
                    : actionWithBuildId.perform();
        } catch (InputException e) {
            // Commands also fail because the system is being stopped.
            environment.pool.checkOpen();
            throw e;
        } catch (HiddenStateException e) {
            throw TargetException.ofInfrastructure(environment.file.sourceName() + ": " + e.getMessage());
        } catch (IOException e) {
            throw TargetException.ofInfrastructure(
                    "cannot run the services of " + environment.file.sourceName() + ": " + e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw TargetException.ofInfrastructure("interrupted while waiting for the services");
        }
    }
}
