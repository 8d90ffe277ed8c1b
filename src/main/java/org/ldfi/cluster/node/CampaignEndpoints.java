package org.ldfi.cluster.node;

import io.grpc.MethodDescriptor;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import io.grpc.stub.ServerCalls;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.ldfi.campaign.proto.SubmitReply;
import org.ldfi.campaign.proto.SubmitRequest;
import org.ldfi.campaign.scheduler.Coordinator;
import org.ldfi.cluster.proto.CampaignsGrpc;
import org.ldfi.cluster.proto.WorkGrpc;
import org.ldfi.cluster.rpc.Rpc;

/** The gRPC services that pass calls on to the current coordinator. {@code coordinator} throws while there is none. */
record CampaignEndpoints(Supplier<Coordinator> coordinator, ReportMetrics metrics) {
    ServerServiceDefinition createWorkService() {
        return ServerServiceDefinition.builder(WorkGrpc.getServiceDescriptor())
                .addMethod(bind(WorkGrpc.getPollMethod(), Coordinator::poll))
                .addMethod(bind(WorkGrpc.getReportMethod(), (to, request) -> metrics.measure(() -> to.report(request))))
                .addMethod(bind(WorkGrpc.getGetDefinitionMethod(), Coordinator::getDefinition))
                .addMethod(bind(WorkGrpc.getLeaveMethod(), Coordinator::leave))
                .build();
    }

    ServerServiceDefinition createCampaignsService() {
        return ServerServiceDefinition.builder(CampaignsGrpc.getServiceDescriptor())
                .addMethod(bind(CampaignsGrpc.getSubmitMethod(), CampaignEndpoints::submit))
                .addMethod(bind(CampaignsGrpc.getGetStatusMethod(), Coordinator::getStatus))
                .addMethod(bind(CampaignsGrpc.getGetDefinitionMethod(), Coordinator::getDefinition))
                .addMethod(bind(CampaignsGrpc.getCancelMethod(), Coordinator::cancel))
                .addMethod(bind(CampaignsGrpc.getListCampaignsMethod(), Coordinator::listCampaigns))
                .addMethod(bind(CampaignsGrpc.getExportMethod(), Coordinator::export))
                .addMethod(bind(CampaignsGrpc.getGetClusterStatusMethod(), Coordinator::getClusterStatus))
                .addMethod(bind(CampaignsGrpc.getChangeMembershipMethod(), Coordinator::changeMembership))
                .build();
    }

    /** Workers refuse a command too; refusing it here tells the client at once. */
    private static CompletableFuture<SubmitReply> submit(Coordinator to, SubmitRequest request) {
        if (!request.getDefinition().getTarget().getSpecification().isEmpty()) {
            SpecTargetProvider.parseCarriedSpec(request.getDefinition().getTarget());
        }
        return to.submit(request);
    }

    private <Q, R> ServerMethodDefinition<Q, R> bind(
            MethodDescriptor<Q, R> method, BiFunction<Coordinator, Q, CompletableFuture<R>> handler) {
        return ServerMethodDefinition.create(
                method,
                ServerCalls.asyncUnaryCall((request, observer) -> Rpc.respond(
                        observer,
                        CompletableFuture.completedFuture(request)
                                .thenCompose(value -> handler.apply(coordinator.get(), value)))));
    }
}
