package org.ldfi.cli;

import org.ldfi.campaign.CampaignClient;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.CampaignStatus;
import org.ldfi.report.store.CampaignManifest;
import org.ldfi.report.store.UnfinishedRun;

/** The coordinator on which a {@link CampaignDriver} runs its parts: one in this process, or a cluster's. */
interface CampaignHost {
    CampaignClient getClient();

    /** Returns whether other clients use the coordinator. It may then retract a verdict, or regain capacity by itself. */
    boolean isShared();

    /** Returns whether a coordinator that is unavailable may come back with the campaign. */
    boolean canRecover();

    UnfinishedRun describeRun();

    CampaignManifest createManifest(CampaignDefinition definition);

    /** Throws if waiting for the part that has {@code status} is useless. */
    default void checkStatus(CampaignStatus status) {}

    /** Returns the status to export for a part that has ended with {@code status}. */
    default CampaignStatus prepareExport(CampaignStatus status) {
        return status;
    }
}
