package org.ldfi.cluster.node;

import io.grpc.MethodDescriptor;
import io.grpc.ServerInterceptors;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import io.grpc.stub.ServerCalls;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.ldfi.campaign.proto.SubmitReply;
import org.ldfi.campaign.proto.SubmitRequest;
import org.ldfi.campaign.scheduler.Coordinator;
import org.ldfi.cluster.client.ReleaseCheck;
import org.ldfi.cluster.proto.CampaignsGrpc;
import org.ldfi.cluster.proto.WorkGrpc;
import org.ldfi.cluster.rpc.Rpc;
import org.ldfi.cluster.thread.Threads;

/** The gRPC services that pass calls on to the current coordinator. {@code coordinator} throws while there is none. */
record CampaignEndpoints(Supplier<Coordinator> coordinator, ReportMetrics metrics) {
    /** A reply completes under the coordinator's lock, which should not be held while it is serialized. */
    private static final Executor REPLY_EXECUTOR = Executors.newSingleThreadExecutor(Threads.createFactory("reply"));
    /** Replies that may be large have their own thread, so that no poll reply waits for one. */
    private static final Executor BULK_EXECUTOR = Executors.newSingleThreadExecutor(Threads.createFactory("bulk"));

    ServerServiceDefinition createWorkService() {
        return ServerServiceDefinition.builder(WorkGrpc.getServiceDescriptor())
                .addMethod(bindMethod(WorkGrpc.getPollMethod(), Coordinator::pollLeader))
                .addMethod(bindMethod(
                        WorkGrpc.getReportMethod(),
                        (to, request) -> metrics.measureCall(() -> to.reportResults(request))))
                .addMethod(bindMethod(WorkGrpc.getFetchChunksMethod(), (to, request) -> to.fetchChunks(request, 0)))
                .addMethod(bindMethod(WorkGrpc.getLeaveMethod(), Coordinator::leaveCluster))
                .build();
    }

    ServerServiceDefinition createCampaignsService() {
        ServerServiceDefinition service = ServerServiceDefinition.builder(CampaignsGrpc.getServiceDescriptor())
                .addMethod(bindMethod(CampaignsGrpc.getSubmitMethod(), CampaignEndpoints::submitCampaign))
                .addMethod(bindMethod(CampaignsGrpc.getGetStatusMethod(), Coordinator::getStatus))
                .addMethod(bindMethod(CampaignsGrpc.getGetDefinitionMethod(), Coordinator::getDefinition))
                .addMethod(bindMethod(CampaignsGrpc.getCancelMethod(), Coordinator::cancelCampaign))
                .addMethod(bindMethod(CampaignsGrpc.getListCampaignsMethod(), Coordinator::listCampaigns))
                .addMethod(bindMethod(CampaignsGrpc.getSendHeartbeatMethod(), Coordinator::sendHeartbeat))
                .addMethod(bindMethod(CampaignsGrpc.getExportMethod(), Coordinator::exportPage))
                .addMethod(bindMethod(CampaignsGrpc.getGetClusterStatusMethod(), Coordinator::getClusterStatus))
                .addMethod(bindMethod(CampaignsGrpc.getChangeMembershipMethod(), Coordinator::changeMembership))
                .build();
        return ServerInterceptors.intercept(service, new ReleaseCheck());
    }

    /** Workers refuse a command too; refusing it here tells the client at once. */
    private static CompletableFuture<SubmitReply> submitCampaign(Coordinator to, SubmitRequest request) {
        if (!request.getDefinition().getTarget().getSpecification().isEmpty()) {
            SpecTargetProvider.parseCarriedSpec(request.getDefinition().getTarget());
        }
        return to.submitCampaign(request);
    }

    private <Q, R> ServerMethodDefinition<Q, R> bindMethod(
            MethodDescriptor<Q, R> method, BiFunction<Coordinator, Q, CompletableFuture<R>> handler) {
        boolean isBulk = CampaignsGrpc.SERVICE_NAME.equals(method.getServiceName())
                || method.equals(WorkGrpc.getFetchChunksMethod());
        return ServerMethodDefinition.create(
                method,
                ServerCalls.asyncUnaryCall((request, observer) -> Rpc.sendReply(
                        observer,
                        CompletableFuture.completedFuture(request)
                                .thenCompose(value -> handler.apply(coordinator.get(), value))
                                .whenCompleteAsync((reply, failure) -> {}, isBulk ? BULK_EXECUTOR : REPLY_EXECUTOR))));
    }
}
