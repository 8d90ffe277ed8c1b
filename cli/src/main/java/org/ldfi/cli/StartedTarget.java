package org.ldfi.cli;

import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.TargetProvider;
import org.ldfi.campaign.proto.CampaignStatus;
import org.ldfi.cli.report.ReportOptions;
import org.ldfi.cluster.embedded.EmbeddedCluster;
import org.ldfi.model.Request;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.text.Formats;
import org.ldfi.solver.SolverCodec;
import org.ldfi.targets.TargetFactory;
import org.ldfi.targets.TargetSpec;
import org.ldfi.targets.time.SystemTime;
import org.ldfi.targets.time.TimeSource;

/** The target of an undivided embedded campaign. It is started once, for the first runs, the search and the reports. */
final class StartedTarget implements EmbeddedTarget {
    private static final Duration BASELINE_PROGRESS_INTERVAL = Duration.ofSeconds(15);

    private final TargetSpec spec;
    private final TargetFactory factory;
    private final SubmissionOptions submissionOptions;
    private final RunDeadline deadline;
    private final PrintWriter err;
    private List<Request> requests = List.of();
    private @Nullable CampaignSize probe;
    private @Nullable BuildPin pin;
    private @Nullable ReportOptions reportOptions;

    /** Takes the ownership of {@code factory}. */
    StartedTarget(
            TargetSpec spec,
            TargetFactory factory,
            SubmissionOptions submissionOptions,
            RunDeadline deadline,
            PrintWriter err) {
        this.spec = spec;
        this.factory = factory;
        this.submissionOptions = submissionOptions;
        this.deadline = deadline;
        this.err = err;
    }

    @Override
    public CampaignPlan createPlan(@Nullable Path baselinePath) {
        int workerCount = submissionOptions.getWorkerCount(factory);
        factory.deferFirstWindow();
        factory.setStopTimeout(deadline::getCallTimeoutMs);
        TimeSource.Timer progressTimer = spec instanceof TargetSpec.HttpServices ? startBaselineProgress() : () -> {};
        try {
            SubmissionOptions.Submission submission =
                    submissionOptions.createSubmission(spec, factory, workerCount, baselinePath, err);
            probe = submission.probe();
            requests = SolverCodec.decodeOptions(
                            submission.plan().definitions().get(0).getSearchOptions())
                    .requests();
            return submission.plan();
        } finally {
            progressTimer.cancel();
        }
    }

    /** The baseline of real services precedes the campaign's progress line, and takes at least one window for late work. */
    private TimeSource.Timer startBaselineProgress() {
        err.println("Starting the services, and sending several requests without faults.");
        long startNanos = SystemTime.INSTANCE.getNanos();
        return SystemTime.INSTANCE.startTimer(
                "baseline-progress",
                BASELINE_PROGRESS_INTERVAL,
                () -> err.println("["
                        + Formats.formatDuration((double)
                                SystemTime.INSTANCE.measureTimeSince(startNanos).toMillis())
                        + "] running the baseline, and awaiting its late work (late_window_ms)"));
    }

    @Override
    public void prepareOutput(CampaignOutput output) {
        reportOptions = output.getOptions(0);
        reportOptions.attachTarget(spec);
        output.setRerunnerAdapter(new StandaloneRuns(factory, requests, deadline, err)::wrapRerunner);

        Path stateDirectory = output.getPath().resolve(CampaignDirectory.STATE_DIRECTORY);
        if (probe == null && spec.runsCommands() && !output.isComplete()) {
            BuildPin.checkNoVersionPinned(stateDirectory);
        }
        String version = probe == null ? null : probe.evidence().version();
        submissionOptions.checkVersion(version);
        pin = factory.getBuildWatch()
                .map(watch -> new BuildPin(spec, watch, version))
                .orElse(null);
        if (pin != null) {
            pin.prepareDirectory(output.findUndividedWriter().orElseThrow(), stateDirectory, err);
        }
    }

    @Override
    public String describeResumeCondition() {
        return spec instanceof TargetSpec.HttpServices
                ? "\nServices resume only if their file has a build_id; otherwise the search starts again."
                : "";
    }

    @Override
    public TargetProvider createProvider(Path stateDirectory) {
        deadline.reserveVerificationTime(factory.getVerificationTime());
        if (EmbeddedCluster.hasLog(stateDirectory)) {
            factory.markResumed();
        }
        // The reports then take a slow target's traces from the campaign, and run nothing again.
        TargetProvider.Factory targets = new LocalTargets(
                factory,
                spec.runsCommands()
                        ? Objects.requireNonNull(reportOptions).attachFactory(factory)
                        : factory::openTarget);
        if (pin != null) {
            pin.writePin(stateDirectory);
        }
        return pinnedTarget -> targets;
    }

    @Override
    public CampaignStatus prepareExport(CampaignStatus status) {
        if (deadline.isExpired()) {
            factory.abortWork();
        }
        return Objects.requireNonNull(reportOptions).addRunDifference(status);
    }

    @Override
    public void close() {
        factory.close();
    }
}
