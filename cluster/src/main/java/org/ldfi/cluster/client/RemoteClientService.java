package org.ldfi.cluster.client;

import io.grpc.MethodDescriptor;
import java.util.concurrent.CompletableFuture;
import org.ldfi.campaign.ClientService;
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
import org.ldfi.cluster.proto.CampaignsGrpc;

/** The leader's {@link ClientService}, over gRPC. */
final class RemoteClientService implements ClientService {
    private final LeaderChannel channel;
    private volatile boolean isReleaseChecked;

    RemoteClientService(LeaderChannel channel) {
        this.channel = channel;
    }

    @Override
    public CompletableFuture<SubmitReply> submitCampaign(SubmitRequest request) {
        return callLeader(CampaignsGrpc.getSubmitMethod(), request);
    }

    @Override
    public CompletableFuture<CampaignStatus> getStatus(StatusRequest request) {
        return callLeader(CampaignsGrpc.getGetStatusMethod(), request);
    }

    @Override
    public CompletableFuture<CampaignDefinition> getDefinition(DefinitionRequest request) {
        return callLeader(CampaignsGrpc.getGetDefinitionMethod(), request);
    }

    @Override
    public CompletableFuture<CampaignStatus> cancelCampaign(CancelRequest request) {
        return callLeader(CampaignsGrpc.getCancelMethod(), request);
    }

    @Override
    public CompletableFuture<ListReply> listCampaigns(ListRequest request) {
        return callLeader(CampaignsGrpc.getListCampaignsMethod(), request);
    }

    @Override
    public CompletableFuture<DriverHeartbeatReply> sendHeartbeat(DriverHeartbeat heartbeat) {
        return callLeader(CampaignsGrpc.getSendHeartbeatMethod(), heartbeat);
    }

    @Override
    public CompletableFuture<ExportReply> exportPage(ExportRequest request) {
        return callLeader(CampaignsGrpc.getExportMethod(), request);
    }

    @Override
    public CompletableFuture<ClusterStatus> getClusterStatus(ClusterStatusRequest request) {
        return callLeader(CampaignsGrpc.getGetClusterStatusMethod(), request);
    }

    @Override
    public CompletableFuture<ClusterStatus> changeMembership(MembershipRequest request) {
        return callLeader(CampaignsGrpc.getChangeMembershipMethod(), request);
    }

    private <Q, R> CompletableFuture<R> callLeader(MethodDescriptor<Q, R> method, Q request) {
        if (isReleaseChecked || ReleaseCheck.isExempt(method)) {
            return channel.callLeader(method, request);
        }
        return getClusterStatus(ClusterStatusRequest.getDefaultInstance()).thenCompose(status -> {
            ReleaseCheck.checkCluster(status);
            isReleaseChecked = true;
            return channel.callLeader(method, request);
        });
    }
}
