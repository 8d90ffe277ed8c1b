package org.ldfi.campaign;

import java.util.concurrent.CompletableFuture;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.CampaignStatus;
import org.ldfi.campaign.proto.CancelRequest;
import org.ldfi.campaign.proto.ClusterStatus;
import org.ldfi.campaign.proto.ClusterStatusRequest;
import org.ldfi.campaign.proto.DefinitionRequest;
import org.ldfi.campaign.proto.DriverHeartbeat;
import org.ldfi.campaign.proto.DriverHeartbeatReply;
import org.ldfi.campaign.proto.ExportReply;
import org.ldfi.campaign.proto.ExportRequest;
import org.ldfi.campaign.proto.ListReply;
import org.ldfi.campaign.proto.ListRequest;
import org.ldfi.campaign.proto.MembershipRequest;
import org.ldfi.campaign.proto.StatusRequest;
import org.ldfi.campaign.proto.SubmitReply;
import org.ldfi.campaign.proto.SubmitRequest;

/**
 * What clients call on the leader, in-process or over RPC. No method blocks, every call is idempotent, and every read
 * is linearizable.
 *
 * <p>A future fails with {@link org.ldfi.model.InputException} for a request that can never succeed, such as an unknown
 * campaign, and with {@link UnavailableException} for one that may be repeated.
 */
public interface ClientService {
    CompletableFuture<SubmitReply> submitCampaign(SubmitRequest request);

    CompletableFuture<CampaignStatus> getStatus(StatusRequest request);

    CompletableFuture<CampaignDefinition> getDefinition(DefinitionRequest request);

    /** Ends a running campaign; one that has ended is unchanged. */
    CompletableFuture<CampaignStatus> cancelCampaign(CancelRequest request);

    CompletableFuture<ListReply> listCampaigns(ListRequest request);

    CompletableFuture<DriverHeartbeatReply> sendHeartbeat(DriverHeartbeat heartbeat);

    CompletableFuture<ExportReply> exportPage(ExportRequest request);

    CompletableFuture<ClusterStatus> getClusterStatus(ClusterStatusRequest request);

    CompletableFuture<ClusterStatus> changeMembership(MembershipRequest request);
}
