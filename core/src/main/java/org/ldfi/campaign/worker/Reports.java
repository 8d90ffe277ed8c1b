package org.ldfi.campaign.worker;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.proto.AttemptFailure;
import org.ldfi.campaign.proto.FailureKind;
import org.ldfi.campaign.proto.TaskReport;
import org.ldfi.model.LimitExceededException;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.TaskResult;
import org.ldfi.solver.proto.TaskResultMessage;

/** Creates reports within the size limits. The caller adds the identities and the elapsed time. */
final class Reports {
    private static final int MAX_MESSAGE_LENGTH = 4_000;
    /** A coordinator holds several copies of a result while it commits it, and applies this much in about a second. */
    private static final int MAX_RESULT_BYTES = 64 << 20;

    private Reports() {}

    static TaskReport.Builder ofResult(TaskResult result) {
        TaskResultMessage message = SolverCodec.encodeResult(result);
        if (message.getSerializedSize() > MAX_RESULT_BYTES) {
            throw new LimitExceededException(
                    "the result takes " + message.getSerializedSize() + " bytes; the limit is " + MAX_RESULT_BYTES);
        }
        return TaskReport.newBuilder().setResult(message);
    }

    static TaskReport.Builder ofFailure(FailureKind kind, @Nullable String message, boolean isFreshTarget) {
        String text = Objects.toString(message, "");
        return TaskReport.newBuilder()
                .setFailure(AttemptFailure.newBuilder()
                        .setKind(kind)
                        .setMessage(text.substring(0, Math.min(text.length(), MAX_MESSAGE_LENGTH)))
                        .setFreshTarget(isFreshTarget));
    }
}
