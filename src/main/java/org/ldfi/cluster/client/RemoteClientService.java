package org.ldfi.cluster.client;

import java.util.concurrent.CompletableFuture;
import org.ldfi.campaign.ClientService;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.CampaignStatus;
import org.ldfi.campaign.proto.CancelRequest;
import org.ldfi.campaign.proto.ClusterStatus;
import org.ldfi.campaign.proto.ClusterStatusRequest;
import org.ldfi.campaign.proto.DefinitionRequest;
import org.ldfi.campaign.proto.ExportReply;
import org.ldfi.campaign.proto.ExportRequest;
import org.ldfi.campaign.proto.ListReply;
import org.ldfi.campaign.proto.ListRequest;
import org.ldfi.campaign.proto.MembershipRequest;
import org.ldfi.campaign.proto.StatusRequest;
import org.ldfi.campaign.proto.SubmitReply;
import org.ldfi.campaign.proto.SubmitRequest;
import org.ldfi.cluster.proto.CampaignsGrpc;

/** The leader's {@link ClientService}, over gRPC. */
record RemoteClientService(LeaderChannel channel) implements ClientService {
    @Override
    public CompletableFuture<SubmitReply> submit(SubmitRequest request) {
        return channel.call(CampaignsGrpc.getSubmitMethod(), request);
    }

    @Override
    public CompletableFuture<CampaignStatus> getStatus(StatusRequest request) {
        return channel.call(CampaignsGrpc.getGetStatusMethod(), request);
    }

    @Override
    public CompletableFuture<CampaignDefinition> getDefinition(DefinitionRequest request) {
        return channel.call(CampaignsGrpc.getGetDefinitionMethod(), request);
    }

    @Override
    public CompletableFuture<CampaignStatus> cancel(CancelRequest request) {
        return channel.call(CampaignsGrpc.getCancelMethod(), request);
    }

    @Override
    public CompletableFuture<ListReply> listCampaigns(ListRequest request) {
        return channel.call(CampaignsGrpc.getListCampaignsMethod(), request);
    }

    @Override
    public CompletableFuture<ExportReply> export(ExportRequest request) {
        return channel.call(CampaignsGrpc.getExportMethod(), request);
    }

    @Override
    public CompletableFuture<ClusterStatus> getClusterStatus(ClusterStatusRequest request) {
        return channel.call(CampaignsGrpc.getGetClusterStatusMethod(), request);
    }

    @Override
    public CompletableFuture<ClusterStatus> changeMembership(MembershipRequest request) {
        return channel.call(CampaignsGrpc.getChangeMembershipMethod(), request);
    }
}
