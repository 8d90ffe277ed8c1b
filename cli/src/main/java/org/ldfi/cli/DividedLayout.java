package org.ldfi.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.ldfi.files.DirectoryLock;
import org.ldfi.report.Report;
import org.ldfi.report.parts.PartsReports;
import org.ldfi.report.parts.PartsResult;
import org.ldfi.report.parts.PartsResultBuilder;
import org.ldfi.report.store.CampaignDirectoryWriter;
import org.ldfi.report.store.CampaignManifest;
import org.ldfi.report.store.PartKey;
import org.ldfi.report.store.PartsDirectory;
import org.ldfi.report.store.PartsManifest;
import org.ldfi.report.store.UnfinishedRun;
import org.ldfi.report.store.Verdict;

/** An output directory with a directory for each part, and reports that combine theirs. */
final class DividedLayout implements OutputLayout {
    private final UnaryOperator<PartsManifest> adopter;
    private final PartsResultBuilder builder = new PartsResultBuilder();
    private final Map<Integer, Integer> exitCodesByIndex = new HashMap<>();
    private PartsDirectory directory;
    private @Nullable DirectoryLock lock;

    DividedLayout(Path path, PartsManifest manifest) {
        this(path, manifest, stored -> stored.identity().equals(manifest.identity()) ? stored : manifest);
    }

    /** @param adopter gives the manifest that continues a stored one, or one with another identity if the campaigns differ */
    DividedLayout(Path path, PartsManifest manifest, UnaryOperator<PartsManifest> adopter) {
        this.directory = new PartsDirectory(path, manifest);
        this.adopter = adopter;
    }

    @Override
    public Path getPath() {
        return directory.path();
    }

    PartsManifest getManifest() {
        return directory.manifest();
    }

    @Override
    public String getTargetSource() {
        return getManifest().targetSource();
    }

    @Override
    public int countParts() {
        return getManifest().parts().size();
    }

    @Override
    public List<PartKey> listKeys() {
        return getManifest().parts().stream().map(PartsManifest.Part::toKey).toList();
    }

    @Override
    public Path resolvePart(int partIndex) {
        return directory.resolvePart(getManifest().parts().get(partIndex));
    }

    @Override
    public boolean holdsInterruptedRun() {
        return PartsDirectory.find(getPath())
                .map(PartsDirectory::manifest)
                .filter(stored -> UnfinishedRun.isUnfinished(getPath())
                        && adopter.apply(stored).identity().equals(stored.identity()))
                .isPresent();
    }

    @Override
    public void lockDirectory() {
        lock = directory.acquireLock(adopter);
        directory = PartsDirectory.find(getPath()).orElseThrow();
    }

    @Override
    public String getSubmissionKey() {
        return getManifest().submissionKey();
    }

    @Override
    public void useWriter(int partIndex, CampaignManifest manifest, Consumer<CampaignDirectoryWriter> action) {
        try (CampaignDirectoryWriter writer = CampaignDirectoryWriter.openPart(resolvePart(partIndex), manifest)) {
            // No combined report may outlive the result of a part.
            writer.setReplacementListener(directory::deleteAnswerFiles);
            action.accept(writer);
        }
    }

    @Override
    public void recordRun(UnfinishedRun run) {
        run.write(getPath());
        directory.deleteAnswerFiles();
    }

    @Override
    public void addReport(int partIndex, Report report) {
        builder.addPart(getManifest().parts().get(partIndex), report);
        exitCodesByIndex.put(partIndex, ExitCode.ofReport(report));
    }

    @Override
    public void addWarning(String warning) {
        builder.addWarning(warning);
    }

    @Override
    public void markIncomplete(String reason) {
        builder.markIncomplete(reason);
    }

    @Override
    public int publishResult(PrintWriter out, boolean listsProblems) {
        PartsResult result = builder.build(getManifest());
        PartsReports.writeReports(directory, result);
        PartsSummary.printResult(directory, result, out);
        return exitCodesByIndex.values().stream()
                .reduce(
                        result.verdict() == Verdict.INCOMPLETE ? ExitCode.INCOMPLETE : ExitCode.OK,
                        ExitCode::combineCodes);
    }

    @Override
    public void close() {
        if (lock != null) {
            try {
                lock.close();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
