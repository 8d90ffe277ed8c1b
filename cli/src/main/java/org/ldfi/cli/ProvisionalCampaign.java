package org.ldfi.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.ldfi.files.SyncedFiles;
import org.ldfi.model.TargetException;
import org.ldfi.report.text.Formats;
import org.ldfi.targets.ProvisionalAnswers;
import org.ldfi.targets.TargetFactory;

/**
 * A search in this process on a target whose answers may be {@linkplain ProvisionalAnswers provisional}. It waits once
 * for all their late work, and starts the search again if that invalidates them. Other targets pass straight through.
 */
final class ProvisionalCampaign {
    private static final String JOURNAL_FILE = "unconfirmed.jsonl";

    private final @Nullable ProvisionalAnswers answers;
    private final PrintWriter err;
    private final long startNanos = System.nanoTime();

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
     * Repeats {@code search} until it ends with valid answers. It must call {@link #confirmAnswers} before it concludes.
     *
     * @param stateDirectory where the search keeps its results, which are deleted if they prove invalid; or null
     */
    <T> T repeatSearch(@Nullable Path stateDirectory, Supplier<T> search) {
        try {
            while (true) {
                if (answers != null && stateDirectory != null) {
                    answers.useJournal(Files.createDirectories(stateDirectory).resolve(JOURNAL_FILE));
                }
                try {
                    return search.get();
                } catch (InvalidatedException e) {
                    err.println(
                            "Starting the search again: " + Formats.sanitizeText(String.valueOf(e.getMessage())) + ".");
                    if (stateDirectory != null) {
                        discardState(stateDirectory);
                    }
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Ends the current search at once if its answers are known to be invalid. */
    void checkAnswers() {
        checkInvalidation(answers == null ? null : answers.pollInvalidation());
    }

    /** Waits until the answers so far are final, or ends the current search. */
    void confirmAnswers() {
        try {
            checkInvalidation(answers == null ? null : answers.awaitConfirmation(this::announceWait));
        } catch (TargetException e) {
            throw new IncompleteException("the wait for late work failed: " + e.getMessage());
        }
    }

    /** Prints the wall time if answers are provisional, because the result's duration covers only the last search. */
    void printTotalTime() {
        if (answers != null) {
            err.println("Total time, including restarted searches and waits for late work: "
                    + Formats.formatDuration((System.nanoTime() - startNanos) / 1e6) + ".");
        }
    }

    private void announceWait(Duration remaining) {
        if (remaining.toSeconds() > 0) {
            err.println("Waiting " + Formats.formatDuration((double) remaining.toMillis())
                    + " for late work, such as a retry in the background (late_window_ms).");
        }
    }

    private static void checkInvalidation(@Nullable String reason) {
        if (reason != null) {
            throw new InvalidatedException(reason);
        }
    }

    /** The rename is atomic, so an interrupted deletion never leaves the results without their journal. */
    private static void discardState(Path stateDirectory) throws IOException {
        Path discarded = stateDirectory.resolveSibling(stateDirectory.getFileName() + ".discarded");
        SyncedFiles.deleteTree(discarded);
        SyncedFiles.deleteTree(Files.move(stateDirectory, discarded));
    }
}
