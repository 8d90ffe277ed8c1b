package org.ldfi.mesh.service;

import org.ldfi.mesh.Result;
import org.ldfi.model.SpanKind;

/** Ends with its body, or with {@code timeout} at the deadline. The body is never cancelled. */
final class DeadlinePlan extends Plan {
    private final SpanKind.Deadline kind;
    private final Plan body;

    DeadlinePlan(int deadlineMs, Plan body) {
        super(Header.of("(deadline)"));
        this.kind = new SpanKind.Deadline(deadlineMs);
        this.body = body;
    }

    @Override
    void start(Parent parent, int stage, int childIndex) {
        Activity activity = new Activity(header, parent, stage, childIndex) {
            @Override
            SpanKind getKind() {
                return kind;
            }

            @Override
            public void acceptChildResult(int index, Result result) {
                finish(result);
            }
        };
        long timerOrder = activity.network.reserveTimerOrder();
        activity.schedule(
                kind.timeoutMs(), () -> activity.runAfterDecisions(timerOrder, () -> activity.finish(Result.TIMEOUT)));
        activity.startChild(body, 0);
    }
}
