package org.ldfi.cli;

import static org.ldfi.campaign.proto.StopReason.STOP_REASON_MIXED_VERSIONS;

import java.nio.file.Path;
import org.ldfi.campaign.CampaignClient;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.CampaignStatus;
import org.ldfi.cluster.embedded.EmbeddedCluster;
import org.ldfi.model.InputException;
import org.ldfi.report.store.CampaignManifest;
import org.ldfi.report.store.UnfinishedRun;

/** A coordinator and its workers in this process, with their log in the output directory. */
final class EmbeddedHost implements CampaignHost, AutoCloseable {
    private final EmbeddedTarget target;
    private final boolean isMesh;
    private final EmbeddedCluster cluster;
    private final CampaignClient client;

    EmbeddedHost(Path stateDirectory, CampaignPlan plan, EmbeddedTarget target) {
        CampaignDefinition first = plan.definitions().get(0);
        this.target = target;
        this.isMesh = first.getTarget().getIsSelfContained();
        this.cluster = EmbeddedCluster.open(
                stateDirectory, first.getSearchOptions().getWorkerCount(), target.createProvider(stateDirectory));
        this.client = new CampaignClient(cluster.getClient());
    }

    @Override
    public CampaignClient getClient() {
        return client;
    }

    @Override
    public boolean isShared() {
        return false;
    }

    @Override
    public boolean canRecover() {
        return false;
    }

    @Override
    public UnfinishedRun describeRun() {
        return UnfinishedRun.of(UnfinishedRun.ResultLocation.EMBEDDED_LOG);
    }

    @Override
    public CampaignManifest createManifest(CampaignDefinition definition) {
        return Manifests.createManifest(definition);
    }

    /** No other worker can take over from one that has stalled. The campaign stays resumable. */
    @Override
    public void checkStatus(CampaignStatus status) {
        if (status.hasStall()) {
            String message = "the target cannot run: " + ProgressDisplay.describeBlocker(status.getStall());
            // A mesh has been validated, so only its host processes can fail.
            throw isMesh ? new IncompleteException(message) : new InputException(message);
        }
        if (status.getSummary().getStopReason() == STOP_REASON_MIXED_VERSIONS) {
            throw new InputException(status.getSummary().getStopMessage());
        }
    }

    @Override
    public CampaignStatus prepareExport(CampaignStatus status) {
        return target.prepareExport(status);
    }

    @Override
    public void close() {
        cluster.close();
    }
}
