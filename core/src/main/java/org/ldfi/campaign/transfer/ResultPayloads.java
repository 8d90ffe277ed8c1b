package org.ldfi.campaign.transfer;

import com.google.protobuf.ByteString;
import java.io.IOException;
import org.ldfi.campaign.proto.TaskReport;
import org.ldfi.model.LimitExceededException;
import org.ldfi.solver.Compression;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.TaskResult;
import org.ldfi.solver.proto.TaskResultMessage;

/**
 * Compresses the <em>payload</em> of a result: the observation of an experiment, or the answer of a solver job. The
 * worker does so once, and the leader's traffic, the log and the snapshots all shrink.
 */
public final class ResultPayloads {
    /** A coordinator holds several copies of a result while it commits it, and applies this much in about a second. */
    private static final int MAX_RESULT_BYTES = 64 << 20;
    /** Below this, compression saves less than a report's other fields take. */
    private static final int MIN_COMPRESSED_BYTES = 1024;

    private ResultPayloads() {}

    /** @throws LimitExceededException if {@code result} is too large for the coordinators */
    public static TaskReport.Builder encodeReport(TaskResult result) {
        TaskResultMessage message = SolverCodec.encodeResult(result);
        if (message.getSerializedSize() > MAX_RESULT_BYTES) {
            throw new LimitExceededException(
                    "the result takes " + message.getSerializedSize() + " bytes; the limit is " + MAX_RESULT_BYTES);
        }
        ByteString payload = getPayload(message);
        boolean isCompressed = payload.size() >= MIN_COMPRESSED_BYTES;
        return TaskReport.newBuilder()
                .setResult(isCompressed ? replacePayload(message, Compression.compressBytes(payload)) : message)
                .setIsCompressed(isCompressed);
    }

    public static TaskResult decodeResult(TaskResultMessage message, boolean isCompressed) {
        try {
            return SolverCodec.decodeResult(
                    isCompressed
                            ? replacePayload(
                                    message, Compression.decompressBytes(getPayload(message), MAX_RESULT_BYTES))
                            : message);
        } catch (IOException exception) {
            throw new IllegalStateException("cannot decompress the result of task " + message.getTaskId(), exception);
        }
    }

    private static ByteString getPayload(TaskResultMessage message) {
        return message.hasRan() ? message.getRan().getObservation() : message.getAnswer();
    }

    private static TaskResultMessage replacePayload(TaskResultMessage message, ByteString payload) {
        TaskResultMessage.Builder copy = message.toBuilder();
        if (message.hasRan()) {
            copy.getRanBuilder().setObservation(payload);
        } else {
            copy.setAnswer(payload);
        }
        return copy.build();
    }
}
