package org.ldfi.targets.socket;

import java.util.Set;
import org.ldfi.mesh.Result;
import org.ldfi.mesh.service.CompiledMesh;
import org.ldfi.mesh.service.CrashPoints;
import org.ldfi.mesh.service.RequestMessage;
import org.ldfi.mesh.service.ResponseMessage;
import org.ldfi.targets.socket.proto.AttemptRequest;
import org.ldfi.targets.socket.proto.AttemptResponse;

/** Converts between the services' messages and their wire format. */
final class Messages {
    /** Increment it when the messages or the numbering of call sites and counters change. */
    static final int PROTOCOL_VERSION = 2;

    private static final Result[] RESULTS = Result.values();

    private Messages() {}

    static AttemptRequest encodeRequest(RequestMessage request, CrashPoints crashPoints) {
        return AttemptRequest.newBuilder()
                .setAttemptId(request.attemptId())
                .setCallerAttemptId(request.callerAttemptId())
                .setCallSiteIndex(request.site().getIndex())
                .setAttemptNumber(request.attemptNumber())
                .setReplica(request.replica())
                .setCrashesAtEnd(crashPoints.atEnd())
                .addAllCrashStepNames(crashPoints.stepNames())
                .build();
    }

    static RequestMessage decodeRequest(AttemptRequest request, CompiledMesh mesh) {
        return new RequestMessage(
                request.getAttemptId(),
                request.getCallerAttemptId(),
                mesh.getCallSite(request.getCallSiteIndex()),
                request.getAttemptNumber(),
                request.getReplica());
    }

    static CrashPoints decodeCrashPoints(AttemptRequest request) {
        return new CrashPoints(request.getCrashesAtEnd(), Set.copyOf(request.getCrashStepNamesList()));
    }

    static AttemptResponse encodeResponse(ResponseMessage response) {
        return AttemptResponse.newBuilder()
                .setAttemptId(response.attemptId())
                .setResult(response.result().ordinal())
                .build();
    }

    static ResponseMessage decodeResponse(AttemptResponse response) {
        return new ResponseMessage(response.getAttemptId(), RESULTS[response.getResult()]);
    }
}
