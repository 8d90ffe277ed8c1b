package org.ldfi.cli;

import static org.ldfi.campaign.proto.StopReason.STOP_REASON_MIXED_VERSIONS;

import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.CampaignClient;
import org.ldfi.campaign.TargetProvider;
import org.ldfi.campaign.UnavailableException;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.CampaignStatus;
import org.ldfi.campaign.proto.ClusterStatus;
import org.ldfi.campaign.proto.SubmitReply;
import org.ldfi.cli.report.ReportOptions;
import org.ldfi.cluster.embedded.EmbeddedCluster;
import org.ldfi.mesh.PartSelection;
import org.ldfi.model.InputException;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.CampaignDirectoryWriter;
import org.ldfi.report.store.StopReason;
import org.ldfi.report.store.UnfinishedRun.ResultLocation;
import org.ldfi.report.text.Formats;
import org.ldfi.solver.SolverCodec;
import org.ldfi.targets.TargetFactory;
import org.ldfi.targets.TargetSpec;
import org.ldfi.targets.time.SystemTime;
import org.ldfi.targets.time.TimeSource;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "run",
        description = "Run one campaign, from start to verdict.",
        footer = {
            "",
            "The same command resumes an interrupted campaign, also with a larger budget.",
            "A command or services need the same --output for that, and a version or build_id.",
            "Exit codes: 0 no bug, 1 findings, 2 bad input, 3 incomplete, 4 internal error."
        })
final class RunCommand extends Subcommand {
    private static final Duration BASELINE_PROGRESS_INTERVAL = Duration.ofSeconds(15);

    @Mixin
    private OutputOptions outputOptions;

    @Option(
            names = "--cluster",
            paramLabel = "DIR",
            description = "Run on the cluster whose connection file is in DIR. Default: in this process.")
    private @Nullable Path clusterDirectory;

    @Mixin
    private SubmissionOptions submissionOptions;

    @Override
    public Integer call() {
        RunDeadline deadline = submissionOptions.startClock();
        WarmUp.initializeProtobuf();
        outputOptions.configureReruns(deadline, UnaryOperator.identity());
        try {
            Optional<PartSelection> selection = submissionOptions.selectParts();
            if (selection.filter(PartSelection::isDivided).isPresent()) {
                return PartsRun.runCampaign(
                        selection.orElseThrow(),
                        submissionOptions,
                        outputOptions,
                        clusterDirectory,
                        deadline,
                        getOut(),
                        getErr());
            }
            selection.ifPresent(outputOptions.getReportOptions()::selectBaselinePart);
            return clusterDirectory == null ? runEmbedded(deadline) : runOnCluster(clusterDirectory, deadline);
        } catch (RuntimeException e) {
            // A signal has stopped the services under this thread, and decides the exit code.
            if (InterruptNotice.isShuttingDown()) {
                return ExitCode.INCOMPLETE;
            }
            throw e;
        }
    }

    /** The baseline of real services precedes the campaign's progress line, and takes at least one window for late work. */
    private TimeSource.Timer startBaselineProgress() {
        getErr().println("Starting the services, and sending several requests without faults.");
        long startNanos = SystemTime.INSTANCE.getNanos();
        return SystemTime.INSTANCE.startTimer(
                "baseline-progress",
                BASELINE_PROGRESS_INTERVAL,
                () -> getErr().println("["
                        + Formats.formatDuration((double)
                                SystemTime.INSTANCE.measureTimeSince(startNanos).toMillis())
                        + "] running the baseline, and awaiting its late work (late_window_ms)"));
    }

    private int runEmbedded(RunDeadline deadline) {
        TargetSpec spec = submissionOptions.readLocalSpec();
        ReportOptions reportOptions = outputOptions.getReportOptions();
        if (!spec.runsCommands()) {
            reportOptions.attachMesh(spec);
        }
        try (TargetFactory factory = submissionOptions.createLocalFactory(spec)) {
            int workerCount = submissionOptions.getWorkerCount(factory);
            factory.deferFirstWindow();
            SubmissionOptions.Submission submission;
            TimeSource.Timer progressTimer =
                    spec instanceof TargetSpec.HttpServices ? startBaselineProgress() : () -> {};
            try {
                submission = submissionOptions.createSubmission(
                        spec, factory, workerCount, reportOptions::readWarmStart, getErr());
            } finally {
                progressTimer.cancel();
            }
            CampaignDefinition definition = submission.definition();
            StandaloneRuns reruns = new StandaloneRuns(
                    factory,
                    SolverCodec.decodeOptions(definition.getSearchOptions()).requests(),
                    deadline,
                    getErr());
            outputOptions.configureReruns(deadline, reruns::wrapRerunner);
            try (CampaignDirectoryWriter writer =
                    outputOptions.openWriter(Manifests.createManifest(definition, spec.toJson()))) {
                CampaignDirectory directory = writer.getDirectory();

                Path stateDirectory = directory.getPath().resolve(CampaignDirectory.STATE_DIRECTORY);
                CampaignSize probe = submission.probe();
                if (probe == null && spec.runsCommands() && !hasCompleteResult(directory)) {
                    BuildPin.checkNoVersionPinned(stateDirectory);
                }
                String version = probe == null ? null : probe.evidence().version();
                submissionOptions.checkVersion(version);
                Optional<BuildPin> pin = factory.getBuildWatch().map(watch -> new BuildPin(spec, watch, version));
                pin.ifPresent(build -> build.prepareDirectory(writer, stateDirectory, getErr()));
                if (hasCompleteResult(directory)) {
                    return publishStoredResult(directory);
                }

                deadline.reserveVerificationTime(factory.getVerificationTime());
                if (EmbeddedCluster.hasLog(stateDirectory)) {
                    factory.markResumed();
                }
                // The reports then take a slow target's traces from the campaign, and run nothing again.
                TargetProvider.Factory targets = new LocalTargets(
                        factory, spec.runsCommands() ? reportOptions.attachFactory(factory) : factory::openTarget);
                InterruptNotice notice = new InterruptNotice(
                        describeResumption(writer.getDirectory().getPath()) + "\nTo see them, run "
                                + Formats.formatShortCommand("report", directory.getPath())
                                + (spec instanceof TargetSpec.HttpServices
                                        ? "\nServices resume only if their file has a build_id; otherwise the search starts again."
                                        : ""),
                        getErr());
                try (notice) {
                    pin.ifPresent(build -> build.writePin(stateDirectory));
                    try (EmbeddedCluster cluster =
                            EmbeddedCluster.open(stateDirectory, workerCount, pinnedTarget -> targets)) {
                        // A log that cannot be opened outdates no report.
                        writer.recordRun(ResultLocation.EMBEDDED_LOG);
                        exportFromEmbedded(
                                new CampaignClient(cluster.getClient()),
                                withStoredKey(definition, writer),
                                writer,
                                deadline,
                                factory);

                        // The reports do not wait for the workers and the services to stop.
                        return outputOptions.publishResult(directory, getOut());
                    }
                }
            }
        }
    }

    private void exportFromEmbedded(
            CampaignClient client,
            CampaignDefinition definition,
            CampaignDirectoryWriter writer,
            RunDeadline deadline,
            TargetFactory factory) {
        long campaignId = submitCampaign(client, definition, writer);
        CampaignStatus status = awaitEmbeddedEnd(
                client,
                definition.getTarget().getIsSelfContained(),
                campaignId,
                getErr(),
                deadline.createEnforcer(client, definition));
        if (deadline.isExpired()) {
            factory.abortWork();
        }
        ResultExporter.exportResult(client, outputOptions.getReportOptions().addRunDifference(status), writer);
    }

    private int runOnCluster(Path directory, RunDeadline deadline) {
        try (ClusterConnection cluster = new ClusterConnection(directory, deadline)) {
            AtomicReference<@Nullable UnavailableException> earlyFailure = new AtomicReference<>();
            CampaignDefinition definition = submissionOptions.createClusterDefinition(
                    cluster,
                    () -> findClusterStatus(cluster, earlyFailure::set),
                    outputOptions.getReportOptions()::readWarmStart,
                    getErr());
            try (CampaignDirectoryWriter writer = outputOptions.openWriter(cluster.createManifest(definition))) {
                if (!Manifests.isPinnedByContent(writer.getManifest().targetSpec())
                        && hasCompleteResult(writer.getDirectory())) {
                    throw new InputException(
                            writer.getDirectory().getPath() + ": the directory holds a finished campaign, and"
                                    + " the target may have changed since; choose another --output");
                }
                outputOptions.configureReruns(
                        deadline,
                        ClusterRerunner.createAdapter(cluster.getClient(), definition, writer, deadline, getErr()));
                OutageResult outageResult = new OutageResult(definition, directory, writer);
                try {
                    UnavailableException failure = earlyFailure.get();
                    if (failure != null) {
                        throw failure;
                    }
                    // The cluster that issued a verdict is asked again, because it may have retracted it.
                    if (hasCompleteResult(writer.getDirectory())
                            && !cluster.hasCampaign(writer.getManifest().submissionKey())) {
                        return publishStoredResult(writer.getDirectory());
                    }
                    exportFromCluster(cluster, withStoredKey(definition, writer), writer, deadline, outageResult);
                } catch (UnavailableException e) {
                    if (hasCompleteResult(writer.getDirectory())) {
                        throw e;
                    }
                    outageResult.writeResult(e);
                }
                return outputOptions.publishResult(writer.getDirectory(), getOut());
            }
        }
    }

    /** Lets the definition be completed without a cluster, so that the output directory can name the outage. */
    static @Nullable ClusterStatus findClusterStatus(
            ClusterConnection cluster, Consumer<UnavailableException> onFailure) {
        try {
            return cluster.getClient().getClusterStatus();
        } catch (UnavailableException e) {
            onFailure.accept(e);
            return null;
        }
    }

    private void exportFromCluster(
            ClusterConnection cluster,
            CampaignDefinition definition,
            CampaignDirectoryWriter writer,
            RunDeadline deadline,
            OutageResult outageResult) {
        CampaignClient client = cluster.getClient();
        cluster.checkResumable(definition, "--output");
        long campaignId = submitCampaign(client, definition, writer);
        if (!hasCompleteResult(writer.getDirectory())) {
            writer.recordClusterRun(cluster.getDirectory());
        }
        Consumer<CampaignStatus> recorder = outageResult::recordStatus;
        InterruptNotice notice = new InterruptNotice(
                describeResumption(writer.getDirectory().getPath()) + "\n"
                        + cluster.describeDetachedCampaign(campaignId),
                getErr());
        try (notice) {
            CampaignStatus status = cluster.awaitEnd(
                    campaignId, getErr(), recorder.andThen(deadline.createEnforcer(client, definition)));
            ResultExporter.exportResult(client, status, writer);
        }
    }

    static String describeResumption(Path outputPath) {
        return "The results so far are saved. To resume, repeat the command with --output "
                + Formats.quotePath(outputPath);
    }

    private static CampaignDefinition withStoredKey(CampaignDefinition definition, CampaignDirectoryWriter writer) {
        return definition.toBuilder()
                .setSubmissionKey(writer.getManifest().submissionKey())
                .build();
    }

    private static boolean hasCompleteResult(CampaignDirectory directory) {
        return directory.hasResult() && directory.readResult().stopReason() == StopReason.COMPLETE;
    }

    private int publishStoredResult(CampaignDirectory directory) {
        getErr().println("The campaign in " + directory.getPath() + " has already finished; this is its result.");
        return outputOptions.publishResult(directory, getOut());
    }

    private long submitCampaign(CampaignClient client, CampaignDefinition definition, CampaignDirectoryWriter writer) {
        SubmitReply reply = client.submitOrResume(definition);
        getErr().println((reply.getCreated() ? "Running" : "Resuming")
                + (clusterDirectory == null ? " the campaign" : " campaign " + reply.getCampaignId()) + " on "
                + Formats.sanitizeText(definition.getTarget().getName()) + " in "
                + writer.getDirectory().getPath());
        return reply.getCampaignId();
    }

    static CampaignStatus awaitEmbeddedEnd(
            CampaignClient client,
            boolean isMesh,
            long campaignId,
            PrintWriter err,
            Consumer<CampaignStatus> listener) {
        try (ProgressDisplay display = ProgressDisplay.create(err)) {
            return client.awaitEnd(campaignId, ProgressDisplay.UPDATE_INTERVAL, status -> {
                // No other worker can take over, so waiting would not help. The campaign stays resumable.
                if (status.hasStall()) {
                    String message = "the target cannot run: " + ProgressDisplay.describeBlocker(status.getStall());
                    // A mesh has been validated, so only its host processes can fail.
                    throw isMesh ? new IncompleteException(message) : new InputException(message);
                }
                if (status.getSummary().getStopReason() == STOP_REASON_MIXED_VERSIONS) {
                    throw new InputException(status.getSummary().getStopMessage());
                }
                display.showStatus(status);
                listener.accept(status);
            });
        }
    }
}
