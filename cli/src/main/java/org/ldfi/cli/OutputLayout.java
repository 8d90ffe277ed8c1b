package org.ldfi.cli;

import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.ldfi.report.Report;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.CampaignDirectoryWriter;
import org.ldfi.report.store.CampaignManifest;
import org.ldfi.report.store.PartKey;
import org.ldfi.report.store.PartsDirectory;
import org.ldfi.report.store.UnfinishedRun;

/** The two formats of an output directory. Only the methods that describe the parts may be called before {@link #lockDirectory}. */
sealed interface OutputLayout extends AutoCloseable permits UndividedLayout, DividedLayout {
    /** Returns the layout of the campaign that {@code path} holds. */
    static OutputLayout read(Path path) {
        return PartsDirectory.find(path)
                .<OutputLayout>map(stored -> new DividedLayout(path, stored.manifest()))
                .orElseGet(() ->
                        new UndividedLayout(path, CampaignDirectory.open(path).readManifest()));
    }

    Path getPath();

    String getTargetSource();

    int countParts();

    List<PartKey> listKeys();

    Path resolvePart(int partIndex);

    /** Returns whether the directory holds an interrupted run that a command without {@code --output} resumes. */
    boolean holdsInterruptedRun();

    /**
     * Creates the directory, or opens the one that holds the same campaign.
     *
     * @throws org.ldfi.model.InputException if it holds another campaign or unrelated files, or another process writes it
     */
    void lockDirectory();

    /** Returns the stored key, which for a resumed campaign is that of its first run. */
    String getSubmissionKey();

    /** Gives {@code action} the writer of a part, whose directory is created for {@code manifest} if it has none. */
    void useWriter(int partIndex, CampaignManifest manifest, Consumer<CampaignDirectoryWriter> action);

    /** Stores {@code run}, and removes the reports of the whole campaign. */
    void recordRun(UnfinishedRun run);

    /** Replaces an earlier report of the same part. */
    void addReport(int partIndex, Report report);

    void addWarning(String warning);

    /** Withholds the verdict of the whole, even if every part has a stored one. */
    void markIncomplete(String reason);

    /**
     * Writes the reports of the whole campaign, prints its summary, and returns the exit code.
     *
     * @param listsProblems whether an undivided campaign prints its problems too
     */
    int publishResult(PrintWriter out, boolean listsProblems);

    @Override
    void close();
}
