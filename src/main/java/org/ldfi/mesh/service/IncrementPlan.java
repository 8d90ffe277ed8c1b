package org.ldfi.mesh.service;

import org.ldfi.mesh.Result;

/** The body of an {@code increment} step. */
final class IncrementPlan extends Plan {
    private static final int DURATION_MS = 1;

    private final Counter counter;

    IncrementPlan(Header header, Counter counter) {
        super(header);
        this.counter = counter;
    }

    @Override
    void start(Parent parent, int stage, int childIndex) {
        Activity activity = new Activity(header, parent, stage, childIndex) {
            @Override
            public void acceptChildResult(int index, Result result) {
                throw new IllegalStateException("an increment starts no activity");
            }
        };
        activity.incrementCounter("(add)", counter);
        activity.network.schedule(DURATION_MS, () -> activity.finish(Result.OK));
    }
}
