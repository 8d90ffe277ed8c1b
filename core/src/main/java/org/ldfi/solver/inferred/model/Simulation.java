package org.ldfi.solver.inferred.model;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.ClientResult;
import org.ldfi.model.ExceededMaximum;
import org.ldfi.model.Invocation;
import org.ldfi.model.Results;
import org.ldfi.model.SpanKind;

/** Predicts one invocation, by running the learned models under its stubs and faults. */
public final class Simulation {
    private final Timeline timeline = new Timeline();
    private final Network network;
    /** If set, it decides the counter tests of the invoked handler by their names, whatever their counters are. */
    private final @Nullable Predicate<String> isForcedTrue;

    private Simulation(Invocation invocation, @Nullable Predicate<String> isForcedTrue) {
        this.isForcedTrue = isForcedTrue;
        network = new Network(timeline, invocation, this::runHandler);
    }

    public static Execution predictScript(Script script) {
        return predictInvocation(
                script.site(), script.invocation(), script.forcesTests() ? script::isForcedTrue : null);
    }

    /** Unless {@code isForcedTrue} is null, it decides the counter tests of the invoked handler by their names. */
    public static Execution predictInvocation(
            Site site, Invocation invocation, @Nullable Predicate<String> isForcedTrue) {
        Invocation.Callee callee = invocation.callee();
        Execution execution = new Execution(site, "", callee == null ? null : callee.instance(), 0);
        Simulation simulation = new Simulation(invocation, isForcedTrue);
        simulation.runHandler(execution, () -> {});
        simulation.timeline.runToEnd();
        if (invocation.mode() == Invocation.Mode.WHOLE_RUN && execution.value.equals(Results.PASS)) {
            simulation.runFinalCheck(execution);
        } else if (invocation.mode() == Invocation.Mode.WHOLE_RUN && execution.value.startsWith(Results.ENTRY_PREFIX)) {
            simulation.checkMaxima(execution);
        } else if (invocation.mode() == Invocation.Mode.WHOLE_RUN) {
            simulation.checkAfterFailure(execution);
        }
        return execution;
    }

    private void runFinalCheck(Execution client) {
        FinalCheck check = client.site.getHandler().getFinalCheck();
        while (check instanceof FinalCheck.Branch branch) {
            check = runFinalTest(client, branch) ? branch.ifTrue() : branch.ifFalse();
        }
        client.checkResult = ((FinalCheck.Verdict) check).result();
        if (client.checkResult.startsWith(ExceededMaximum.COUNTER_PREFIX)) {
            checkFurtherBounds(client, client.checkResult);
        }
    }

    /** Tests the bounds of a mesh other than {@code firstFailure}. The passing path of its final check has all of them. */
    private void checkFurtherBounds(Execution client, String firstFailure) {
        List<String> lowCounters = new ArrayList<>();
        List<String> highCounters = new ArrayList<>();
        FinalCheck check = client.site.getHandler().getFinalCheck();
        while (check instanceof FinalCheck.Branch branch && SpanKind.CounterTest.isMeshBound(branch.name())) {
            boolean isMaximum = branch.name().startsWith(SpanKind.CounterTest.MAXIMUM_PREFIX);
            if ((isMaximum || client.value.equals(Results.PASS))
                    && !firstFailure.equals(
                            ExceededMaximum.COUNTER_PREFIX + branch.test().key())
                    && evaluateTest(client, branch.name(), branch.test(), Long.MAX_VALUE) == isMaximum) {
                (isMaximum ? highCounters : lowCounters).add(branch.test().key());
            }
            check = isMaximum ? branch.ifFalse() : branch.ifTrue();
        }
        client.boundsSuffix = ExceededMaximum.appendCounters("", lowCounters, highCounters);
    }

    private void checkAfterFailure(Execution client) {
        FinalCheck check = client.site.getHandler().getFinalCheck();
        while (check instanceof FinalCheck.Branch branch) {
            check = evaluateTest(client, branch.name(), branch.test(), Long.MAX_VALUE)
                    ? branch.ifTrue()
                    : branch.ifFalse();
        }
        String verdict = ((FinalCheck.Verdict) check).result();
        client.checkSuffix = verdict.equals(Results.PASS) ? "" : ClientResult.CHECK_SEPARATOR + verdict;
    }

    /** After a failed entry, a mesh skips the minima of its final check, and an exceeded maximum extends the client's result. */
    private void checkMaxima(Execution client) {
        FinalCheck check = client.site.getHandler().getFinalCheck();
        while (check instanceof FinalCheck.Branch branch) {
            if (!branch.name().startsWith(SpanKind.CounterTest.MAXIMUM_PREFIX)) {
                check = branch.ifTrue();
            } else if (runFinalTest(client, branch)) {
                client.checkResult = ExceededMaximum.appendCounter(
                        client.value, branch.test().key());
                checkFurtherBounds(client, client.value);
                return;
            } else {
                check = branch.ifFalse();
            }
        }
    }

    private boolean runFinalTest(Execution client, FinalCheck.Branch branch) {
        boolean isTrue = evaluateTest(client, branch.name(), branch.test(), Long.MAX_VALUE);
        client.finalTests.add(
                new Trace.CounterAccess(branch.name(), branch.test(), String.valueOf(isTrue), client.endMs));
        return isTrue;
    }

    private boolean evaluateTest(Execution execution, String name, Access.Operation test, long timeMs) {
        return (isForcedTrue != null && execution.pathPrefix.isEmpty())
                ? isForcedTrue.test(name)
                : timeline.countAdditionsBefore(test.key(), timeMs) >= test.atLeast();
    }

    private void runHandler(Execution execution, Runnable onEnd) {
        HandlerModel model = execution.site.getModel();
        String[] features = new String[model.getFeatureCount()];
        Runnable finish = () -> {
            Decision.Action action = model.getResult().chooseAction(features);
            execution.value = action.subject();
            execution.endMs = timeline.getTimeMs() + action.delayMs();
            runAfter(action.delayMs(), onEnd);
        };
        Node body = model.getBody();
        if (body == null) {
            finish.run();
        } else {
            runNode(execution, body, features, finish);
        }
    }

    private void runNode(Execution execution, Node node, String[] features, Runnable onEnd) {
        long startMs = timeline.getTimeMs();
        Runnable finish = () -> {
            execution.nodeRuns[node.getFeature()] = new Execution.NodeRun(startMs, timeline.getTimeMs(), features);
            onEnd.run();
        };
        if (node instanceof Node.Call call) {
            Arrays.fill(features, call.from(), call.to(), Values.ABSENT);
            decideAttempt(execution, call, 0, features, finish);
        } else if (node instanceof Node.Accesses group) {
            Arrays.fill(features, group.from(), group.to(), Values.ABSENT);
            decideAccess(execution, group.accesses(), 0, features, finish);
        } else if (node instanceof Node.Deadline deadline) {
            runDeadline(execution, deadline, features, finish);
        } else if (node instanceof Node.Pair pair && pair.isParallel()) {
            int[] runningCount = {2};
            Runnable join = () -> {
                if (--runningCount[0] == 0) {
                    finish.run();
                }
            };
            runNode(execution, pair.first(), features, join);
            runNode(execution, pair.second(), features, join);
        } else if (node instanceof Node.Pair pair) {
            runNode(execution, pair.first(), features, () -> runNode(execution, pair.second(), features, finish));
        }
    }

    private void runDeadline(Execution execution, Node.Deadline deadline, String[] features, Runnable onEnd) {
        String[] innerFeatures = features.clone();
        int own = deadline.getFeature();
        timeline.scheduleTimeout(deadline.timeoutMs(), () -> {
            if (features[own] == null) {
                Arrays.fill(features, deadline.from(), deadline.to(), Values.EXPIRED);
                onEnd.run();
            }
        });
        runNode(execution, deadline.child(), innerFeatures, () -> {
            if (features[own] == null) {
                System.arraycopy(innerFeatures, deadline.from(), features, deadline.from(), own - deadline.from());
                features[own] = Values.IN_TIME;
                onEnd.run();
            }
        });
    }

    private void decideAttempt(Execution execution, Node.Call call, int index, String[] features, Runnable onEnd) {
        Decision.Action action = index == call.steps().size()
                ? Decision.Action.SKIP
                : call.steps().get(index).decision().chooseAction(features);
        if (action.isSkip()) {
            onEnd.run();
            return;
        }
        Step step = call.steps().get(index);
        runAfter(action.delayMs(), () -> {
            Execution.Attempt attempt = new Execution.Attempt(
                    step,
                    action,
                    timeline.getTimeMs(),
                    execution.site.getInstancesByAttempt().get(step.name()));
            execution.attemptsByFeature[step.feature()] = attempt;
            network.sendRequest(execution, attempt, value -> {
                if (!attempt.hasEnded) {
                    attempt.hasEnded = true;
                    attempt.value = value;
                    attempt.endMs = timeline.getTimeMs();
                    features[step.feature()] = value;
                    features[call.getFeature()] = value;
                    decideAccess(
                            execution,
                            step.accesses(),
                            0,
                            features,
                            () -> decideAttempt(execution, call, index + 1, features, onEnd));
                }
            });
        });
    }

    private void decideAccess(
            Execution execution, List<Access> accesses, int index, String[] features, Runnable onEnd) {
        if (index == accesses.size()) {
            onEnd.run();
            return;
        }
        Access access = accesses.get(index);
        Decision.Action action = access.decision().chooseAction(features);
        runAfter(action.delayMs(), () -> {
            if (!action.isSkip()) {
                features[access.feature()] = runAccess(execution, access);
            }
            decideAccess(execution, accesses, index + 1, features, onEnd);
        });
    }

    private String runAccess(Execution execution, Access access) {
        String value = Results.OK;
        if (access.isTest()) {
            value = String.valueOf(evaluateTest(execution, access.name(), access.operation(), timeline.getTimeMs()));
        } else {
            timeline.addToCounter(access.operation().key());
        }
        execution.accessesByFeature[access.feature()] =
                new Trace.CounterAccess(access.name(), access.operation(), value, timeline.getTimeMs());
        return value;
    }

    private void runAfter(long delayMs, Runnable action) {
        if (delayMs == 0) {
            action.run();
        } else {
            timeline.schedule(delayMs, action);
        }
    }
}
