package org.ldfi.cli;

import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.ldfi.campaign.CampaignClient;
import org.ldfi.campaign.UnavailableException;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.CampaignStatus;
import org.ldfi.campaign.proto.CampaignSummary;
import org.ldfi.campaign.proto.PinnedTarget;
import org.ldfi.campaign.proto.StopReason;
import org.ldfi.cluster.client.RemoteCluster;
import org.ldfi.cluster.config.ClusterDirectory;
import org.ldfi.cluster.config.TargetRegistry;
import org.ldfi.cluster.launch.ClusterInspector;
import org.ldfi.cluster.launch.ClusterReport;
import org.ldfi.model.InputException;
import org.ldfi.report.store.CampaignManifest;
import org.ldfi.report.text.Formats;
import org.ldfi.targets.TargetSpec;

/** A client of the cluster whose connection file is in a directory. */
final class ClusterConnection implements AutoCloseable {
    /** How long a call waits for a leader. An election takes about a second. */
    private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(20);

    private static final Duration FIRST_CONTACT_TIMEOUT = Duration.ofSeconds(10);

    private static final String REGISTRATION_LABEL = "registration";

    private final Path directory;
    private final RemoteCluster cluster;
    private final CampaignClient client;
    private final RunDeadline deadline;

    ClusterConnection(Path directory) {
        this(directory, RunDeadline.startClock(0));
    }

    /** Every call and wait is limited by {@code deadline}. */
    ClusterConnection(Path directory, RunDeadline deadline) {
        this.deadline = deadline;
        this.directory = directory;
        KnownClusters.addCluster(directory);
        this.cluster = RemoteCluster.connect(directory);
        this.client = new CampaignClient(cluster.getClient(), LEADER_TIMEOUT).withCallLimit(this::prepareCallTimeoutMs);
    }

    /**
     * Returns the timeout of a call that starts now. A short one starts only after the first TLS handshakes, which can
     * take all of it on a busy machine, so that a cluster with a leader would be reported as unavailable.
     */
    private long prepareCallTimeoutMs() {
        if (deadline.getCallTimeoutMs() < LEADER_TIMEOUT.toMillis()) {
            cluster.getFirstContact()
                    .completeOnTimeout(null, FIRST_CONTACT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                    .join();
        }
        return deadline.getCallTimeoutMs();
    }

    Path getDirectory() {
        return directory;
    }

    CampaignClient getClient() {
        return client;
    }

    Optional<String> findLeaderName() {
        return cluster.findLeaderName();
    }

    ClusterReport inspectCluster() {
        return ClusterInspector.inspectCluster(new ClusterDirectory(directory), cluster.getChannels());
    }

    /** Returns whether a leader of another epoch has appeared, as after a restore. Every further call then fails. */
    boolean hasEpochChanged() {
        return cluster.getEpochChange().isDone();
    }

    boolean hasCampaign(String submissionKey) {
        return findCampaign(submissionKey).isPresent();
    }

    /** Returns whether a campaign with this key has ended before its search was complete. */
    boolean hasStoppedCampaign(String submissionKey) {
        return findCampaign(submissionKey)
                .filter(summary -> summary.getStopReason() != StopReason.STOP_REASON_COMPLETE
                        && summary.getStopReason() != StopReason.STOP_REASON_NONE)
                .isPresent();
    }

    private Optional<CampaignSummary> findCampaign(String submissionKey) {
        return client.listCampaigns().stream()
                .filter(summary -> summary.getSubmissionKey().equals(submissionKey))
                .findFirst();
    }

    /**
     * Refuses to resume a campaign on a command or services, unless the workers will compare their present build
     * with that of its results: it needs a version, and experiments that are still to run.
     *
     * @param option the option that names the campaign
     */
    void checkResumable(CampaignDefinition definition, String option) {
        if (Manifests.isPinnedByContent(findSpecification(definition))) {
            return;
        }
        findCampaign(definition.getSubmissionKey()).ifPresent(summary -> {
            boolean isFinished = summary.getStopReason() == StopReason.STOP_REASON_COMPLETE;
            boolean isUnversioned = summary.getExperimentCount() > 0
                    && summary.getTargetVersion().isEmpty();
            if (isUnversioned && summary.getStopReason() == StopReason.STOP_REASON_NONE) {
                throw new InputException("campaign " + summary.getCampaignId()
                        + " is still running, its target reports no version or build_id, and the target may have"
                        + " changed since its start; choose another " + option + "\n"
                        + describeDetachedCampaign(summary.getCampaignId()));
            }
            if (isFinished || isUnversioned) {
                throw new InputException("campaign " + summary.getCampaignId()
                        + (isFinished ? " has finished" : " has ended, its target reports no version or build_id,")
                        + " and the target may have changed since; choose another " + option
                        + ", or read its result with: "
                        + Formats.getProgramName() + " export " + summary.getCampaignId() + " --cluster "
                        + Formats.quotePath(directory));
            }
        });
    }

    /** Returns the registered target {@code name}, if this machine's copy of the cluster directory has it. */
    Optional<TargetSpec> findRegisteredSpec(String name) {
        return new TargetRegistry(new ClusterDirectory(directory)).findCurrentSpec(name);
    }

    /** Returns {@code definition} with a label by which an export finds {@code spec} after a later registration. */
    static CampaignDefinition attachRegistration(CampaignDefinition definition, TargetSpec spec) {
        return definition.toBuilder()
                .putLabels(REGISTRATION_LABEL, TargetRegistry.computeRegistrationId(spec))
                .build();
    }

    /** Returns the manifest of {@code definition}, with a registered target's specification so that replay works. */
    CampaignManifest createManifest(CampaignDefinition definition) {
        return Manifests.createManifest(definition, findSpecification(definition));
    }

    private String findSpecification(CampaignDefinition definition) {
        PinnedTarget target = definition.getTarget();
        return target.getSpecification().isEmpty()
                ? new TargetRegistry(new ClusterDirectory(directory))
                        .findSpec(
                                target.getName(),
                                target.getDigest(),
                                definition.getLabelsOrDefault(REGISTRATION_LABEL, ""))
                        .map(TargetSpec::toJson)
                        .orElse("")
                : target.getSpecification();
    }

    /** Shows a campaign's progress until it ends, however long the cluster is without a leader. */
    CampaignStatus awaitEnd(long campaignId, PrintWriter err) {
        return awaitEnd(campaignId, err, status -> {});
    }

    /** As the other {@code awaitEnd}, but it passes each status to {@code listener}. */
    CampaignStatus awaitEnd(long campaignId, PrintWriter err, Consumer<CampaignStatus> listener) {
        try (ProgressDisplay display = ProgressDisplay.create(err)) {
            while (true) {
                try {
                    return client.awaitEnd(
                            campaignId, ProgressDisplay.UPDATE_INTERVAL, listener.andThen(display::showStatus));
                } catch (UnavailableException e) {
                    if (hasEpochChanged() || deadline.isExpired()) {
                        throw e;
                    }
                    display.printMessage("Still waiting for the cluster in " + directory + ": " + e.getMessage());
                }
            }
        }
    }

    /** Says what a user can do with a campaign for which no command waits any more. */
    String describeDetachedCampaign(long campaignId) {
        String arguments = " " + campaignId + " --cluster " + Formats.quotePath(directory);
        return "Campaign " + campaignId + " continues on the cluster. Follow it with: " + Formats.getProgramName()
                + " wait" + arguments + "\nStop it with: " + Formats.getProgramName() + " cancel" + arguments;
    }

    @Override
    public void close() {
        cluster.close();
    }
}
