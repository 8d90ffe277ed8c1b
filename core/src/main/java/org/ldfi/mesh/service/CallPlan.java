package org.ldfi.mesh.service;

import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.ldfi.mesh.Action;
import org.ldfi.mesh.Result;

/** The body of a {@code call} step: its attempts, retry budget and circuit breaker. */
final class CallPlan extends Plan {
    private final String stepName;
    private final Action.Call action;

    private final int retryMask;
    private final int[] backoffsMs;
    private final Counter.@Nullable Test budget;
    private final Counter.@Nullable Test breaker;
    private final List<AttemptPlan> attempts;
    private final List<Header> nestedHeaders;
    private final String[] budgetTestNames;
    private final String[] budgetAddNames;
    private final String[] breakerAddNames;

    /** {@code callIndex} is the index of this call among all calls of its endpoint. */
    CallPlan(Header header, String stepName, Action.Call action, int callIndex, Function<String, Counter> counters) {
        super(header);
        this.stepName = stepName;
        this.action = action;

        retryMask = toMask(action.retryOn());
        backoffsMs = IntStream.range(0, action.attempts() - 1)
                .map(action::computeBackoffMs)
                .toArray();
        budget = createTest(action.retryBudget(), counters);
        breaker = createTest(action.circuitBreaker(), counters);
        attempts = IntStream.rangeClosed(1, action.attempts())
                .mapToObj(number -> new AttemptPlan(stepName + "@" + number, callIndex))
                .toList();
        boolean isNested = action.attempts() > 2 || budget != null || breaker != null;
        nestedHeaders = IntStream.range(1, isNested ? action.attempts() : 1)
                .mapToObj(number -> Header.of("(attempt-" + number + ")"))
                .toList();
        budgetTestNames = createNames("budget", budget);
        budgetAddNames = createNames("budget-add", budget);
        breakerAddNames = createNames("breaker-add", breaker);
    }

    private static Counter.@Nullable Test createTest(
            Action.@Nullable CounterLimit limit, Function<String, Counter> counters) {
        return limit == null ? null : counters.apply(limit.counter()).createTest(limit.limit(), false);
    }

    private String[] createNames(String prefix, Counter.@Nullable Test test) {
        return IntStream.rangeClosed(1, test == null ? 0 : action.attempts())
                .mapToObj(number -> "(" + prefix + "-" + number + ")")
                .toArray(String[]::new);
    }

    String getStepName() {
        return stepName;
    }

    Action.Call getAction() {
        return action;
    }

    String getAttemptName(int attemptNumber) {
        return attempts.get(attemptNumber - 1).header.name();
    }

    List<AttemptPlan> getAttempts() {
        return attempts;
    }

    @Override
    void start(Parent parent, int stage, int childIndex) {
        CallActivity activity = new CallActivity(parent, stage, childIndex);
        if (breaker != null && activity.testCounter("(breaker)", breaker)) {
            activity.finish(Result.UNAVAILABLE);
        } else {
            activity.startAttempt(0);
        }
    }

    /** A span that makes an attempt and decides whether another one follows. */
    private abstract class RetryingActivity extends Activity {
        RetryingActivity(Header header, Parent parent, int stage, int childIndex) {
            super(header, parent, stage, childIndex);
        }

        /** Continues after the backoff, when the retry budget has allowed the next attempt. */
        abstract void retry(int attemptIndex, Result previousResult);

        final void decideRetry(int attemptIndex, Result result) {
            if (breaker != null && !result.isSuccess()) {
                incrementCounter(breakerAddNames[attemptIndex], breaker.counter());
            }
            if (attemptIndex + 1 < action.attempts() && contains(retryMask, result)) {
                schedule(backoffsMs[attemptIndex], () -> checkBudget(attemptIndex + 1, result));
            } else {
                finish(result);
            }
        }

        private void checkBudget(int attemptIndex, Result previousResult) {
            if (budget != null) {
                if (testCounter(budgetTestNames[attemptIndex], budget)) {
                    finish(previousResult);
                    return;
                }
                incrementCounter(budgetAddNames[attemptIndex], budget.counter());
            }
            retry(attemptIndex, previousResult);
        }
    }

    private final class CallActivity extends RetryingActivity {
        private @Nullable NestedAttempt nestedAttempt;

        CallActivity(Parent parent, int stage, int childIndex) {
            super(header, parent, stage, childIndex);
        }

        void startAttempt(int attemptIndex) {
            nestedAttempt =
                    attemptIndex < nestedHeaders.size() ? new NestedAttempt(this, getNextStage(), attemptIndex) : null;
            (nestedAttempt == null ? this : nestedAttempt).startChild(attempts.get(attemptIndex), attemptIndex);
        }

        @Override
        void retry(int attemptIndex, Result previousResult) {
            startAttempt(attemptIndex);
        }

        @Override
        public void acceptChildResult(int attemptIndex, Result result) {
            if (nestedAttempt == null) {
                decideRetry(attemptIndex, result);
            } else if (nestedAttempt.isRetried) {
                startAttempt(attemptIndex + 1);
            } else {
                finish(result);
            }
        }
    }

    /**
     * Ends with {@code retry} whichever way its attempt failed, so that the search needs the sum of the attempts'
     * histories and not their product.
     */
    private final class NestedAttempt extends RetryingActivity {
        private boolean isRetried;

        NestedAttempt(Parent parent, int stage, int attemptIndex) {
            super(nestedHeaders.get(attemptIndex), parent, stage, attemptIndex);
        }

        @Override
        void retry(int attemptIndex, Result previousResult) {
            isRetried = true;
            finish(previousResult, "retry");
        }

        @Override
        public void acceptChildResult(int attemptIndex, Result result) {
            decideRetry(attemptIndex, result);
        }
    }
}
