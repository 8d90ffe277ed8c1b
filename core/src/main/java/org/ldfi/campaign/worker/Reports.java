package org.ldfi.campaign.worker;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.proto.AttemptFailure;
import org.ldfi.campaign.proto.FailureKind;
import org.ldfi.campaign.proto.TaskReport;

/** Creates the reports of failed attempts. The caller adds the identities and the elapsed time. */
final class Reports {
    private static final int MAX_MESSAGE_LENGTH = 4_000;

    private Reports() {}

    static TaskReport.Builder ofFailure(FailureKind kind, @Nullable String message, boolean isFreshTarget) {
        String text = Objects.toString(message, "");
        return TaskReport.newBuilder()
                .setFailure(AttemptFailure.newBuilder()
                        .setKind(kind)
                        .setMessage(text.substring(0, Math.min(text.length(), MAX_MESSAGE_LENGTH)))
                        .setFreshTarget(isFreshTarget));
    }
}
