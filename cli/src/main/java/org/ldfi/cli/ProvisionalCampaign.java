package org.ldfi.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.Futures;
import org.ldfi.campaign.proto.CampaignStatus;
import org.ldfi.campaign.proto.CampaignSummary;
import org.ldfi.campaign.proto.StopReason;
import org.ldfi.campaign.proto.Verdict;
import org.ldfi.files.SyncedFiles;
import org.ldfi.model.RunNotes;
import org.ldfi.report.compare.Comparison;
import org.ldfi.report.compare.Rerunner;
import org.ldfi.report.text.Formats;
import org.ldfi.targets.ProvisionalAnswers;
import org.ldfi.targets.TargetFactory;

/**
 * A search in this process on a target whose answers may be {@linkplain ProvisionalAnswers provisional}. It confirms
 * them once, and starts the search again if that invalidates them. Other targets pass straight through.
 */
final class ProvisionalCampaign {

    private static final String CHECK_NAME = "the check that copies of the services share no state";
    private static final String WAIT_TIMEOUT_MESSAGE = "--max-duration ended before " + CHECK_NAME;

    private final @Nullable ProvisionalAnswers answers;
    private final PrintWriter err;
    private final long startNanos = System.nanoTime();
    private boolean hasInvalidState;
    /** The progress of the current search. */
    private CampaignSummary lastSummary = CampaignSummary.getDefaultInstance();

    private long discardedExperimentCount;
    private int discardedRoundCount;

    /** Ends a search whose answers are invalid. */
    private static final class InvalidatedException extends RuntimeException {
        private static final long serialVersionUID = 1L;

        InvalidatedException(String reason) {
            super(reason);
        }
    }

    ProvisionalCampaign(TargetFactory factory, PrintWriter err) {
        this.answers = factory.deferLateWork().orElse(null);
        this.err = err;
    }

    /**
     * Repeats {@code search} until it ends with valid answers. It must confirm them before it concludes.
     *
     * @param stateDirectory where the search keeps its results, which are deleted if they prove invalid; or null
     */
    <T> T repeatSearch(@Nullable Path stateDirectory, Supplier<T> search) {
        while (true) {
            try {
                if (answers != null && stateDirectory != null) {
                    boolean isResumed = Files.exists(stateDirectory);
                    answers.beginSearch(Files.createDirectories(stateDirectory), isResumed);
                }
                T result = search.get();
                if (hasInvalidState) {
                    discardState(stateDirectory);
                }
                return result;
            } catch (InvalidatedException e) {
                restartSearch(stateDirectory, String.valueOf(e.getMessage()));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    /** Discards the results in {@code stateDirectory}, and says why. */
    private void restartSearch(@Nullable Path stateDirectory, String reason) {
        err.println("Starting the search again: " + Formats.sanitizeText(reason) + ".");
        discardedExperimentCount += lastSummary.getExperimentCount();
        discardedRoundCount += lastSummary.getRoundCount();
        lastSummary = CampaignSummary.getDefaultInstance();
        discardState(stateDirectory);
    }

    /** Returns the time to keep for {@link #confirmStatus}: one window, and another for the runs that it repeats. */
    Duration getConfirmationTime() {
        return answers == null ? Duration.ZERO : answers.getLateWindow().multipliedBy(2);
    }

    /**
     * Returns the {@code status} of an ended campaign as it may be reported: with the target's notices, and without a complete
     * size if its answers are not final by the {@code deadline}. Ends the current search if there is time for another.
     */
    CampaignStatus confirmStatus(CampaignStatus status, RunDeadline deadline) {
        if (answers == null) {
            return status;
        }
        lastSummary = status.getSummary();
        String doubt = null;
        try {
            if (status.getSummary().hasCompleteUpTo() || status.getFindingsCount() > 0) {
                checkInvalidation(awaitConfirmation(answers, deadline.getRemainingMs()));
            }
        } catch (TimeoutException e) {
            doubt = WAIT_TIMEOUT_MESSAGE;
        } catch (InvalidatedException e) {
            if (!deadline.isExpired()) {
                throw e;
            }
            hasInvalidState = true;
            doubt = e.getMessage() + ", and --max-duration left no time to search again";
        }
        if (deadline.isExpired()) {
            answers.abortWork();
        }
        CampaignStatus.Builder result = status.toBuilder();
        if (discardedExperimentCount > 0) {
            result.addNotices("the search started again, and does not count the "
                    + Formats.formatCount(discardedExperimentCount, "experiment") + " in "
                    + Formats.formatCount(discardedRoundCount, "round") + " that it discarded");
        }
        // The reported time includes the searches that were discarded, and their confirmations.
        result.getSummaryBuilder()
                .setElapsedMs(Math.max(
                        lastSummary.getElapsedMs(), TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos)));
        if (doubt != null) {
            result.addNotices(doubt
                            + ". So no size is complete, and a finding may come from runs that disturbed each other")
                    .getSummaryBuilder()
                    .clearCompleteUpTo()
                    .setVerdict(Verdict.VERDICT_INCOMPLETE)
                    .setStopReason(StopReason.STOP_REASON_MAX_DURATION);
        }
        List<String> notices = Stream.concat(result.getNoticesList().stream(), answers.listNotices().stream())
                .distinct()
                .sorted(Comparator.comparing(notice -> !notice.startsWith(RunNotes.GAP_PREFIX)))
                .toList();
        // The search knows only the gaps that its answers carried, and not those that the wait has shown.
        if (result.getSummary().getCompleteUpTo() > 0
                && notices.stream().anyMatch(notice -> notice.startsWith(RunNotes.GAP_PREFIX))) {
            result.getSummaryBuilder().setCompleteUpTo(0).setVerdict(Verdict.VERDICT_INCOMPLETE);
            if (result.getSummary().getStopReason() == StopReason.STOP_REASON_COMPLETE) {
                result.getSummaryBuilder().setStopReason(StopReason.STOP_REASON_UNTESTED);
            }
        }
        return result.clearNotices().addAllNotices(notices).build();
    }

    /** The wait has a thread of its own, since stopping a service cannot be interrupted. */
    private @Nullable String awaitConfirmation(ProvisionalAnswers provisional, long timeoutMs) throws TimeoutException {
        FutureTask<@Nullable String> wait = new FutureTask<>(provisional::awaitConfirmation);
        Thread thread = new Thread(wait, "confirmation");
        thread.setDaemon(true);
        thread.start();
        try {
            return wait.get(timeoutMs, TimeUnit.MILLISECONDS);
        } catch (ExecutionException e) {
            throw e.getCause() instanceof RuntimeException cause
                    ? cause
                    : new IncompleteException(CHECK_NAME + " failed: " + Futures.describeFailure(e));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IncompleteException(CHECK_NAME + " was interrupted");
        } finally {
            wait.cancel(true);
        }
    }

    /** Ends the current search at once if its answers are known to be invalid. */
    void checkAnswers(CampaignStatus status) {
        lastSummary = status.getSummary();
        checkInvalidation(answers == null ? null : answers.pollInvalidation());
    }

    /** Waits until the answers so far are final, or ends the current search. */
    void confirmAnswers(RunDeadline deadline) {
        try {
            checkInvalidation(answers == null ? null : awaitConfirmation(answers, deadline.getRemainingMs()));
        } catch (TimeoutException e) {
            throw new IncompleteException(WAIT_TIMEOUT_MESSAGE);
        }
    }

    /** Returns a rerunner that gives the answers of {@code rerunner} only if they are final by the {@code deadline}. */
    Rerunner wrapRerunner(Rerunner rerunner, RunDeadline deadline) {
        return Rerunner.of(
                experiments -> confirmReruns(() -> rerunner.rerunExperiments(experiments), deadline),
                experiments -> confirmReruns(() -> rerunner.searchScopes(experiments), deadline));
    }

    private List<Comparison.Rerun> confirmReruns(Supplier<List<Comparison.Rerun>> runner, RunDeadline deadline) {
        try {
            return repeatSearch(null, () -> {
                List<Comparison.Rerun> reruns = runner.get();
                confirmAnswers(deadline);
                // A search knows only the gaps that its answers carried, and not those that the wait has shown.
                boolean hasGap = answers != null
                        && answers.listNotices().stream().anyMatch(notice -> notice.startsWith(RunNotes.GAP_PREFIX));
                return reruns.stream()
                        .filter(rerun -> !(hasGap && rerun.searchComplete()))
                        .toList();
            });
        } catch (IncompleteException e) {
            err.println("The reruns of earlier findings have no answer: "
                    + Formats.sanitizeText(String.valueOf(e.getMessage())) + ".");
            Objects.requireNonNull(answers).abortWork();
            return List.of();
        }
    }

    private static void checkInvalidation(@Nullable String reason) {
        if (reason != null) {
            throw new InvalidatedException(reason);
        }
    }

    /** The rename is atomic and synced, so an interrupted deletion never leaves a part of the results. */
    private static void discardState(@Nullable Path stateDirectory) {
        if (stateDirectory == null) {
            return;
        }
        Path discarded = stateDirectory.resolveSibling(stateDirectory.getFileName() + ".discarded");
        try {
            SyncedFiles.deleteTree(discarded);
            SyncedFiles.moveFile(stateDirectory, discarded);
            SyncedFiles.deleteTree(discarded);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
