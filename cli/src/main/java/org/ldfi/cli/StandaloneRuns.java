package org.ldfi.cli;

import java.io.PrintWriter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.ldfi.model.CoverageGap;
import org.ldfi.model.Experiment;
import org.ldfi.model.Request;
import org.ldfi.model.TargetException;
import org.ldfi.report.compare.Comparison.Rerun;
import org.ldfi.report.compare.Rerunner;
import org.ldfi.report.text.Formats;
import org.ldfi.targets.TargetFactory;

/** Runs experiments that belong to no campaign, and repeats them if the target invalidates their answers. */
record StandaloneRuns(TargetFactory factory, List<Request> requests, RunDeadline deadline, PrintWriter err) {
    /** With an open gap, a pass in {@code value} does not count. */
    record Result<T>(T value, List<CoverageGap> openGaps) {}

    /**
     * Returns the first value of {@code experiments} whose answers the target has verified.
     *
     * @throws IncompleteException if a verification fails, or outlasts the deadline
     */
    <T> Result<T> repeatUntilValid(Supplier<T> experiments) {
        while (true) {
            StandaloneContext context = new StandaloneContext(requests);
            factory.joinCampaign(context);
            T value = experiments.get();
            if (context.findRestartReason().isEmpty()) {
                verifyAnswers();
            }
            if (context.findRestartReason().isEmpty()) {
                return new Result<>(value, context.listOpenGaps());
            }
            err.println("Starting the search again: "
                    + Formats.sanitizeText(context.findRestartReason().get()) + ".");
        }
    }

    /** Returns a rerunner that gives only valid answers. The searches of {@code rerunner} are campaigns, which verify their own. */
    Rerunner wrapRerunner(Rerunner rerunner) {
        return Rerunner.of(experiments -> rerunExperiments(rerunner, experiments), rerunner::searchScopes);
    }

    private List<Rerun> rerunExperiments(Rerunner rerunner, List<Experiment> experiments) {
        try {
            Result<List<Rerun>> result = repeatUntilValid(() -> rerunner.rerunExperiments(experiments));
            boolean isTested = result.openGaps().stream().map(CoverageGap::kind).noneMatch(Rerunner::isWithholdingGap);
            return result.value().stream()
                    .filter(rerun -> isTested || rerun.cause() != null)
                    .toList();
        } catch (IncompleteException e) {
            err.println("The reruns of earlier findings have no answer: "
                    + Formats.sanitizeText(String.valueOf(e.getMessage())) + ".");
            return List.of();
        }
    }

    private void verifyAnswers() {
        CompletableFuture<Void> timeout = CompletableFuture.runAsync(
                factory::abortWork,
                CompletableFuture.delayedExecutor(deadline.getRemainingMs(), TimeUnit.MILLISECONDS));
        try {
            factory.verifyAnswers();
        } catch (TargetException e) {
            throw new IncompleteException("the check that copies of the services share no state "
                    + (deadline.isExpired() ? "needs more than --max-duration" : "failed: " + e.getMessage()));
        } finally {
            timeout.cancel(false);
        }
    }
}
