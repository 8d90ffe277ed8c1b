package org.ldfi.solver.inferred.learn;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Stub;
import org.ldfi.solver.inferred.coverage.Combination;
import org.ldfi.solver.inferred.fit.Row;
import org.ldfi.solver.inferred.model.Access;
import org.ldfi.solver.inferred.model.Execution;
import org.ldfi.solver.inferred.model.HandlerModel;
import org.ldfi.solver.inferred.model.Node;
import org.ldfi.solver.inferred.model.Script;
import org.ldfi.solver.inferred.model.Simulation;
import org.ldfi.solver.inferred.model.Step;
import org.ldfi.solver.inferred.model.Values;

/** Turns the combinations of one handler into scripts. It is thread-safe. */
final class CombinationScripts {
    /** How long the stubs take to answer. */
    enum Speed {
        /** As late as each timeout allows, which makes any deadline expire that can. */
        SLOW,
        FAST,
        RANDOM
    }

    private static final Speed[] SPEEDS = Speed.values();

    private final HandlerRecord record;
    private final HandlerModel model;
    private final @Nullable Step[] stepsByFeature;
    private final @Nullable Access[] accessesByFeature;
    private final List<Node.Deadline> deadlines;

    CombinationScripts(HandlerRecord record) {

        this.record = record;
        model = record.handler.getModel();
        stepsByFeature = new Step[model.getFeatureCount()];
        accessesByFeature = new Access[model.getFeatureCount()];
        model.getAccesses().forEach(access -> accessesByFeature[access.feature()] = access);
        model.getSteps().forEach(step -> stepsByFeature[step.feature()] = step);
        deadlines = model.getNodes().stream()
                .filter(Node.Deadline.class::isInstance)
                .map(Node.Deadline.class::cast)
                .toList();
    }

    /** Returns the script of {@code combination}. The first three repetitions have one speed each, and all further ones random delays. */
    Script createScript(Combination combination, int repetition) {
        Map<String, Stub> stubs = new HashMap<>();
        BitSet marked = new BitSet();
        for (Combination each = combination; each.previous() != null; each = each.previous()) {
            Step step = stepsByFeature[each.feature()];
            Access test = accessesByFeature[each.feature()];
            marked.set(each.feature());
            if (step != null) {
                stubs.put(step.name(), Objects.requireNonNull(each.stub()));
            } else if (test != null) {
                stubs.put(test.name(), Values.TRUE_TEST);
            }
        }
        Speed speed = SPEEDS[Math.min(repetition, SPEEDS.length - 1)];
        if (speed != Speed.FAST || !deadlines.isEmpty()) {
            addDelays(stubs, marked, speed, new SplittableRandom(combination.digest() + repetition));
        }
        return record.createScript(stubs);
    }

    private void addDelays(Map<String, Stub> stubs, BitSet marked, Speed speed, SplittableRandom random) {
        // Real answers take a small part of their timeouts, so each order of magnitude is equally likely.
        long longestMs =
                model.getSteps().stream().mapToLong(Step::getMaxDelayMs).max().orElse(0);
        double scaleMs = 2 * StrictMath.pow(1.0 + longestMs, random.nextDouble());
        Step previous = null;
        for (Step step : model.getSteps()) {
            Stub stub = stubs.getOrDefault(step.name(), Objects.requireNonNull(record.findCallStub(step.callName())));
            boolean mayStart = previous == null
                    || !previous.callName().equals(step.callName())
                    || marked.get(step.feature())
                    || marked.get(previous.feature());
            previous = step;
            if (mayStart && stub.action() == Stub.Action.RESPOND) {
                long maxDelayMs = step.getMaxDelayMs();
                long delayMs = switch (chooseSpeed(step, marked, speed)) {
                    case SLOW -> maxDelayMs;
                    case FAST -> 0;
                    case RANDOM -> Math.round(random.nextDouble() * Math.min(scaleMs, (double) maxDelayMs));
                };
                stubs.put(step.name(), stub.withDelay(delayMs));
            }
        }
    }

    /** The innermost deadline around {@code step} decides: slow if it is to expire, and otherwise not slow. */
    private Speed chooseSpeed(Step step, BitSet marked, Speed speed) {
        for (Node.Deadline deadline : deadlines) {
            if (deadline.from() <= step.feature() && step.feature() < deadline.to()) {
                return marked.get(deadline.getFeature()) ? Speed.SLOW : speed == Speed.SLOW ? Speed.FAST : speed;
            }
        }
        return speed;
    }

    /** Returns scripts in which each deadline is just met, and just missed. */
    List<Script> listBoundaryScripts() {
        List<Script> scripts = new ArrayList<>();
        for (Node.Deadline deadline : deadlines) {
            for (Row row : record.listUndelayedRows()) {
                Script script = record.createScript(row.invocation().stubs());
                Execution execution = Simulation.predictScript(script);
                long slackMs = deadline.timeoutMs() - execution.getDurationMs(deadline.child());
                for (Execution.Attempt attempt : execution.listAttempts()) {
                    Step step = attempt.getStep();
                    Stub stub = Objects.requireNonNull(script.invocation().findStub(step.name()));
                    if (deadline.from() <= step.feature()
                            && step.feature() < deadline.to()
                            && slackMs >= 0
                            && slackMs < step.getMaxDelayMs()
                            && stub.action() != Stub.Action.DROP) {
                        for (long delayMs : List.of(slackMs, slackMs + 1)) {
                            Map<String, Stub> stubs =
                                    new HashMap<>(row.invocation().stubs());
                            stubs.put(step.name(), stub.withDelay(delayMs));
                            scripts.add(record.createScript(stubs));
                        }
                    }
                }
            }
        }
        return scripts;
    }
}
