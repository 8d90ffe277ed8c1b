package org.ldfi.cluster.client;

import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import org.ldfi.campaign.proto.ClusterStatus;
import org.ldfi.campaign.state.CampaignStateMachine;
import org.ldfi.cluster.proto.CampaignsGrpc;
import org.ldfi.cluster.rpc.Rpc;
import org.ldfi.model.InputException;

/**
 * Refuses the calls about campaigns between a client and a cluster of different format versions, of which each would
 * ignore the other's fields. The operator's calls are exempt, so that a new release can inspect a cluster before its upgrade.
 */
public final class ReleaseCheck implements ServerInterceptor {
    /** Releases before 0.4.0 send no such header. */
    static final Metadata.Key<String> FORMAT_HEADER = Metadata.Key.of("ldfi-format", Metadata.ASCII_STRING_MARSHALLER);

    static final String FORMAT_VERSION = Integer.toString(CampaignStateMachine.FORMAT_VERSION);

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        if (isExempt(call.getMethodDescriptor()) || FORMAT_VERSION.equals(headers.get(FORMAT_HEADER))) {
            return next.startCall(call, headers);
        }
        call.close(Rpc.toStatus(createError()), new Metadata());
        return new ServerCall.Listener<>() {};
    }

    static boolean isExempt(MethodDescriptor<?, ?> method) {
        return method.equals(CampaignsGrpc.getGetClusterStatusMethod())
                || method.equals(CampaignsGrpc.getChangeMembershipMethod());
    }

    /** The client checks too, because a cluster before release 0.4.0 accepts every client. */
    static void checkCluster(ClusterStatus status) {
        if (status.getFormatVersion() != CampaignStateMachine.FORMAT_VERSION) {
            throw createError();
        }
    }

    private static InputException createError() {
        return new InputException(
                "the cluster runs another release of ldfi than this client, with another format of campaigns; install the same release on both");
    }
}
