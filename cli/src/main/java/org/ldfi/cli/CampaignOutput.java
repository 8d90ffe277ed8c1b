package org.ldfi.cli;

import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.ldfi.campaign.CampaignClient;
import org.ldfi.campaign.proto.CampaignStatus;
import org.ldfi.cli.report.PartBaselines;
import org.ldfi.cli.report.ReportOptions;
import org.ldfi.model.InputException;
import org.ldfi.report.Report;
import org.ldfi.report.compare.Rerunner;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.CampaignDirectoryWriter;
import org.ldfi.report.store.CampaignManifest;
import org.ldfi.report.store.PartKey;
import org.ldfi.report.store.UnfinishedRun;

/** Writes the results and the reports of a campaign's parts, in either layout. It holds the directory's lock until it is closed. */
public final class CampaignOutput implements AutoCloseable {
    private final OutputLayout layout;
    private final RunDeadline deadline;
    private final List<ReportOptions> partOptions = new ArrayList<>();
    /** For each part, its accepted findings and the baseline's open findings, by file name. */
    private final List<Map<String, Object>> partInputs = new ArrayList<>();

    private final BitSet reportedIndexes = new BitSet();
    private UnaryOperator<Rerunner> rerunnerAdapter = UnaryOperator.identity();

    /** Reads the baseline and the accepted findings first, so that a mistake in them leaves the directory as it was. */
    CampaignOutput(OutputLayout layout, ReportOptions options, RunDeadline deadline) {
        this.layout = layout;
        this.deadline = deadline;
        deadline.readInput(() -> readInputs(options)).ifPresent(layout::addWarning);
        layout.lockDirectory();
    }

    /** Returns the warning on the baseline, if it has one. */
    private Optional<String> readInputs(ReportOptions options) {
        List<PartKey> keys = layout.listKeys();
        options.checkBaselineDiffers(layout.getPath());
        PartBaselines baselines = new PartBaselines(options.getBaselinePath(), layout instanceof DividedLayout);
        for (int index = 0; index < keys.size(); index++) {
            ReportOptions part = options.createPartOptions(baselines, keys.get(index));
            part.validateInputs(layout.resolvePart(index));
            partOptions.add(part);
            partInputs.add(part.createDocuments(CampaignDirectory.ofPart(layout.resolvePart(index))));
        }
        return baselines.describeUnpairedParts(keys);
    }

    /** Opens the campaign that {@code path} holds. */
    public static CampaignOutput open(Path path, ReportOptions options) {
        return new CampaignOutput(OutputLayout.read(path), options, RunDeadline.startClock(0));
    }

    Path getPath() {
        return layout.getPath();
    }

    String getSubmissionKey() {
        return layout.getSubmissionKey();
    }

    /** Returns {@code plan} as the continuation of the stored campaign. */
    CampaignPlan adoptPlan(CampaignPlan plan) {
        return layout instanceof DividedLayout divided
                ? plan.withManifest(divided.getManifest())
                : plan.withSubmissionKey(getSubmissionKey());
    }

    /** Returns the writer of an undivided campaign. Only that can have a target other than a mesh. */
    Optional<CampaignDirectoryWriter> findUndividedWriter() {
        return layout instanceof UndividedLayout undivided ? Optional.of(undivided.getWriter()) : Optional.empty();
    }

    public ReportOptions getOptions(int partIndex) {
        return partOptions.get(partIndex);
    }

    /** @param adapter gives the campaign's rerunner from the one that uses this machine's traces */
    void setRerunnerAdapter(UnaryOperator<Rerunner> adapter) {
        rerunnerAdapter = adapter;
    }

    Optional<CampaignDirectory> findResult(int partIndex) {
        return CampaignDirectory.findResult(layout.resolvePart(partIndex));
    }

    boolean hasCompleteResult(int partIndex) {
        return findResult(partIndex).filter(CampaignDirectory::isComplete).isPresent();
    }

    /** Returns the indexes of the parts that have a complete result. */
    BitSet findCompleteParts() {
        BitSet indexes = new BitSet();
        for (int index = 0; index < partOptions.size(); index++) {
            indexes.set(index, hasCompleteResult(index));
        }
        return indexes;
    }

    boolean isComplete() {
        return findCompleteParts().cardinality() == partOptions.size();
    }

    /** Stores the inputs of each part without a result, so that it keeps its open findings and pins even if it never starts. */
    void storeInputs() {
        for (int index = 0; index < partOptions.size(); index++) {
            if (findResult(index).isEmpty()
                    && (partOptions.get(index).hasInputs() || Files.exists(layout.resolvePart(index)))) {
                CampaignDirectoryWriter.writeDocuments(layout.resolvePart(index), partInputs.get(index));
            }
        }
    }

    /** Records that the log of {@code run} has become newer than the stored results, and removes the reports that it outdates. */
    void beginRun(UnfinishedRun run) {
        BitSet completeIndexes = findCompleteParts();
        if (completeIndexes.cardinality() == partOptions.size()) {
            return;
        }
        for (int index = 0; index < partOptions.size(); index++) {
            Optional<CampaignDirectory> stored = findResult(index);
            if (stored.isPresent() && !completeIndexes.get(index)) {
                useWriter(index, stored.get().readManifest(), writer -> writer.recordRun(run));
            }
        }
        layout.recordRun(run);
    }

    private void useWriter(int partIndex, CampaignManifest manifest, Consumer<CampaignDirectoryWriter> action) {
        layout.useWriter(partIndex, manifest, writer -> {
            partInputs.get(partIndex).forEach(writer::attachDocument);
            action.accept(writer);
        });
    }

    /**
     * Stores the result of the part that has {@code status}, and writes its reports.
     *
     * @param manifest that of the logged definition, to which the part's lineage refers
     */
    void exportPart(int partIndex, CampaignManifest manifest, CampaignClient client, CampaignStatus status) {
        writePart(partIndex, manifest, writer -> {
            writer.adoptManifest(manifest);
            ResultExporter.exportResult(client, status, writer);
        });
    }

    /** Lets {@code resultWriter} store the result of a part, and writes its reports. */
    void writePart(int partIndex, CampaignManifest manifest, Consumer<CampaignDirectoryWriter> resultWriter) {
        useWriter(partIndex, manifest, writer -> {
            resultWriter.accept(writer);
            addReport(partIndex, writeReports(partOptions.get(partIndex), writer.getDirectory()));
        });
    }

    /** Writes the reports of a part whose stored result stays, unless it has none or they are written already. */
    void reportStoredPart(int partIndex) {
        reportStoredPart(partIndex, this::writeReports);
    }

    private void reportStoredPart(int partIndex, BiFunction<ReportOptions, CampaignDirectory, Report> reportWriter) {
        if (!reportedIndexes.get(partIndex)) {
            findResult(partIndex)
                    .ifPresent(stored -> layout.useWriter(
                            partIndex,
                            stored.readManifest(),
                            writer -> addReport(partIndex, reportWriter.apply(partOptions.get(partIndex), stored))));
        }
    }

    private Report writeReports(ReportOptions options, CampaignDirectory directory) {
        return options.writeReports(directory, deadline::getRemainingMs, rerunnerAdapter);
    }

    private void addReport(int partIndex, Report report) {
        reportedIndexes.set(partIndex);
        layout.addReport(partIndex, report);
    }

    void markIncomplete(String reason) {
        layout.markIncomplete(reason);
    }

    /** Ends a run or an export: combines the exported parts with the stored results of the others, and returns the exit code. */
    int publishResult(PrintWriter out) {
        for (int index = 0; index < partOptions.size(); index++) {
            reportStoredPart(index);
        }
        int exitCode = layout.publishResult(out, true);
        UnfinishedRun.delete(getPath());
        return exitCode;
    }

    /** Writes the reports of the stored results again, prints the summary, and returns the exit code. */
    public int rewriteReports(PrintWriter out) {
        for (int index = 0; index < partOptions.size(); index++) {
            reportStoredPart(index, ReportOptions::rewriteReports);
        }
        // The run may have been killed before it had stored the inputs of each part, so this must not become a
        // baseline.
        if (reportedIndexes.isEmpty() && !CampaignDirectory.ofPart(getPath()).hasResult()) {
            throw new InputException(
                    getPath() + ": the campaign has no result.json yet; repeat its 'ldfi run' command to resume it");
        }
        for (int index = 0; index < partOptions.size(); index++) {
            if (findResult(index).isEmpty()) {
                partOptions.get(index).storeGivenInputs(layout.resolvePart(index));
            }
        }
        return layout.publishResult(out, false);
    }

    @Override
    public void close() {
        layout.close();
    }
}
