package org.ldfi.cli;

import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.UnavailableException;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.ClusterStatus;
import org.ldfi.model.InputException;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.text.Formats;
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
        deadline.limitWrites(getOut());
        deadline.limitWrites(getErr());
        deadline.limitFileCalls(getErr());
        WarmUp.initializeProtobuf();
        try {
            return clusterDirectory == null ? runEmbedded(deadline) : runOnCluster(clusterDirectory, deadline);
        } catch (RuntimeException e) {
            // A signal has stopped the services under this thread, and decides the exit code.
            if (InterruptNotice.isShuttingDown()) {
                return ExitCode.INCOMPLETE;
            }
            throw e;
        }
    }

    private int runEmbedded(RunDeadline deadline) {
        try (EmbeddedTarget target = submissionOptions.openLocalTarget(getErr())) {
            CampaignPlan plan =
                    target.createPlan(outputOptions.getReportOptions().getBaselinePath());
            try (CampaignOutput output =
                    outputOptions.openOutput(path -> plan.createLayout(path, Manifests::createManifest), deadline)) {
                target.prepareOutput(output);
                if (output.isComplete()) {
                    CampaignDriver.announceParts(plan, 0, output, getErr());
                    return output.publishResult(getOut());
                }
                InterruptNotice notice = new InterruptNotice(
                        describeResumption(output) + "\nTo see them, run "
                                + Formats.formatShortCommand("report", output.getPath())
                                + target.describeResumeCondition(),
                        getErr());
                try (notice;
                        EmbeddedHost host = new EmbeddedHost(
                                output.getPath().resolve(CampaignDirectory.STATE_DIRECTORY), plan, target)) {
                    new CampaignDriver(plan, output, host, deadline, getErr()).runParts();
                    // The reports do not wait for the workers and the services to stop.
                    return output.publishResult(getOut());
                }
            }
        }
    }

    private int runOnCluster(Path directory, RunDeadline deadline) {
        try (ClusterConnection cluster = new ClusterConnection(directory, deadline)) {
            AtomicReference<@Nullable UnavailableException> earlyFailure = new AtomicReference<>();
            CampaignPlan newPlan = submissionOptions.createClusterPlan(
                    cluster,
                    () -> findClusterStatus(cluster, deadline, earlyFailure::set),
                    outputOptions.getReportOptions().getBaselinePath(),
                    getErr());
            try (CampaignOutput output =
                    outputOptions.openOutput(path -> newPlan.createLayout(path, cluster::createManifest), deadline)) {
                CampaignPlan plan = output.adoptPlan(newPlan);
                CampaignDefinition first = plan.definitions().get(0);
                boolean isPinnedByContent = Manifests.isPinnedByContent(
                        cluster.createManifest(first).targetSpec());
                if (output.isComplete() && !isPinnedByContent) {
                    throw new InputException(output.getPath() + ": the directory holds a finished campaign, and"
                            + " the target may have changed since; choose another --output");
                }
                ClusterHost host = new ClusterHost(cluster);
                host.prepareReports(output, first, deadline, getErr());
                CampaignDriver driver = new CampaignDriver(plan, output, host, deadline, getErr());
                InterruptNotice notice = new InterruptNotice(
                        () -> describeResumption(output)
                                + (isPinnedByContent
                                        ? ""
                                        : "\nIt resumes only if the target reports a version or build_id.")
                                + driver.findCampaignId()
                                        .map(id -> "\n" + cluster.describeDetachedCampaign(id))
                                        .orElse(""),
                        getErr());
                RunHeartbeat heartbeat =
                        plan.isDivided() ? new RunHeartbeat(cluster.getClient(), output.getSubmissionKey()) : null;
                try (notice;
                        heartbeat) {
                    UnavailableException failure = earlyFailure.get();
                    if (failure != null) {
                        throw failure;
                    }
                    driver.repeatUntilAnswered(() -> cluster.checkResumable(first, "--output"));
                    driver.runParts();
                } catch (UnavailableException e) {
                    if (output.isComplete()) {
                        throw e;
                    }
                    return driver.publishOutage(
                            OutageResult.describeOutage(e, cluster.findLeaderName(), directory, output.getPath()),
                            getOut());
                }
                return output.publishResult(getOut());
            }
        }
    }

    /** Lets the plan be completed without a cluster, so that the output directory can name the outage. */
    private @Nullable ClusterStatus findClusterStatus(
            ClusterConnection cluster, RunDeadline deadline, Consumer<UnavailableException> onFailure) {
        try {
            return deadline.repeatFirstCall(
                    cluster.getClient()::getClusterStatus, () -> !cluster.hasEpochChanged(), getErr());
        } catch (UnavailableException e) {
            onFailure.accept(e);
            return null;
        }
    }

    private static String describeResumption(CampaignOutput output) {
        return "The results so far are saved. To resume, repeat the command with --output "
                + Formats.quotePath(output.getPath());
    }
}
