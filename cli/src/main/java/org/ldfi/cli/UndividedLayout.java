package org.ldfi.cli;

import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.ldfi.cli.report.ReportOptions;
import org.ldfi.cli.report.StoredPartKeys;
import org.ldfi.report.Report;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.CampaignDirectoryWriter;
import org.ldfi.report.store.CampaignManifest;
import org.ldfi.report.store.PartKey;
import org.ldfi.report.store.UnfinishedRun;

/** An output directory that is the directory of the campaign's only part. */
final class UndividedLayout implements OutputLayout {
    private final Path path;
    private final CampaignManifest manifest;
    private final List<String> warnings = new ArrayList<>();
    private @Nullable CampaignDirectoryWriter writer;
    private @Nullable Report partReport;

    UndividedLayout(Path path, CampaignManifest manifest) {
        this.path = path;
        this.manifest = manifest;
    }

    @Override
    public Path getPath() {
        return path;
    }

    @Override
    public String getTargetSource() {
        return manifest.targetSource();
    }

    @Override
    public int countParts() {
        return 1;
    }

    @Override
    public List<PartKey> listKeys() {
        return List.of(StoredPartKeys.readKey(path, manifest));
    }

    @Override
    public Path resolvePart(int partIndex) {
        return path;
    }

    /** Only a mesh resumes unasked: the user may have interrupted a command in order to change its code. */
    @Override
    public boolean holdsInterruptedRun() {
        return CampaignDirectory.holdsCampaign(path)
                && Manifests.isPinnedByContent(manifest.targetSpec())
                && UnfinishedRun.isUnfinished(path)
                && CampaignDirectory.open(path).readManifest().identity().equals(manifest.identity());
    }

    @Override
    public void lockDirectory() {
        writer = CampaignDirectoryWriter.open(path, manifest);
    }

    CampaignDirectoryWriter getWriter() {
        return Objects.requireNonNull(writer);
    }

    @Override
    public String getSubmissionKey() {
        return getWriter().getManifest().submissionKey();
    }

    @Override
    public void useWriter(int partIndex, CampaignManifest partManifest, Consumer<CampaignDirectoryWriter> action) {
        action.accept(getWriter());
    }

    @Override
    public void recordRun(UnfinishedRun run) {
        getWriter().recordRun(run);
    }

    @Override
    public void addReport(int partIndex, Report report) {
        partReport = report;
    }

    @Override
    public void addWarning(String warning) {
        warnings.add(warning);
    }

    /** The result of the only part states the reason. */
    @Override
    public void markIncomplete(String reason) {}

    @Override
    public int publishResult(PrintWriter out, boolean listsProblems) {
        Report report = Objects.requireNonNull(partReport);
        if (listsProblems) {
            ResultSummary.printProblems(report, path, out);
        }
        ResultSummary.printVerdict(report, path, out);
        warnings.forEach(warning -> ResultSummary.printField("warning", warning, out));
        ReportOptions.printStatuses(report, out);
        return ExitCode.ofReport(report);
    }

    @Override
    public void close() {
        if (writer != null) {
            writer.close();
        }
    }
}
