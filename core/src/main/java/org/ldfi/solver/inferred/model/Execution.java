package org.ldfi.solver.inferred.model;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One predicted execution of a handler, with those that it caused. {@link Simulation} fills it in. */
public final class Execution {
    final Site site;
    /** The path of the attempt that this execution serves, with a final slash; empty for the invoked handler. */
    final String pathPrefix;

    final @Nullable String instance;
    final long startMs;
    final @Nullable Attempt[] attemptsByFeature;
    /** Their times are absolute. */
    final Trace.@Nullable CounterAccess[] accessesByFeature;
    /** The tests that the final check made, in order. */
    final List<Trace.CounterAccess> finalTests = new ArrayList<>(0);
    /** Indexed by each node's own feature. */
    final @Nullable NodeRun[] nodeRuns;

    long endMs;
    String value = "";
    /** For the client of a whole run: the result of the final check, if that check applies. */
    @Nullable
    String checkResult;
    /** For a failed client of a whole run: what the final check adds to its result in the cause. No span shows it. */
    String checkSuffix = "";
    /** For the client of a mesh: names the counters that are out of their bounds besides the first failure. */
    String boundsSuffix = "";

    /** An attempt that the handler decided to make. Times are absolute. */
    public static final class Attempt {
        final Step step;
        final Decision.Action action;
        final long startMs;
        final @Nullable String instance;

        boolean hasEnded;
        long endMs;
        String value = "";

        @Nullable
        Execution callee;

        Attempt(Step step, Decision.Action action, long startMs, @Nullable String instance) {
            this.step = step;

            this.action = action;
            this.startMs = startMs;
            this.instance = instance;
        }

        public Step getStep() {
            return step;
        }

        public String getInput() {
            return action.subject();
        }

        public long getStartMs() {
            return startMs;
        }

        public long getEndMs() {
            return endMs;
        }

        public String getValue() {
            return value;
        }

        public @Nullable String getInstance() {
            return instance;
        }

        public @Nullable Execution getCallee() {
            return callee;
        }
    }

    /** {@code features} is the array that the node wrote to. Inside a deadline it differs from that of later nodes. */
    record NodeRun(long startMs, long endMs, String[] features) {}

    Execution(Site site, String pathPrefix, @Nullable String instance, long startMs) {
        this.site = site;
        this.pathPrefix = pathPrefix;
        this.instance = instance;
        this.startMs = startMs;
        attemptsByFeature = new Attempt[site.getModel().getFeatureCount()];
        accessesByFeature = new Trace.CounterAccess[attemptsByFeature.length];
        nodeRuns = new NodeRun[attemptsByFeature.length];
    }

    public Site getSite() {
        return site;
    }

    public String getPathPrefix() {
        return pathPrefix;
    }

    /** Returns the path by which faults name {@code attempt}. */
    public String getAttemptPath(Attempt attempt) {
        return pathPrefix.isEmpty() ? attempt.step.name() : pathPrefix + attempt.step.name();
    }

    public @Nullable String getInstance() {
        return instance;
    }

    public long getStartMs() {
        return startMs;
    }

    public long getEndMs() {
        return endMs;
    }

    /** Returns the handler's result. For the client of a whole run it includes the checks of the final state. */
    public String getValue() {
        return checkResult == null ? value : checkResult;
    }

    /** Returns the attempts in the order of their features. */
    public List<Attempt> listAttempts() {
        List<Attempt> attempts = new ArrayList<>();
        for (Attempt attempt : attemptsByFeature) {
            if (attempt != null) {
                attempts.add(attempt);
            }
        }
        return attempts;
    }

    /** Returns the accesses in the order of their features, without the tests of the final check. */
    public List<Trace.CounterAccess> listAccesses() {
        return site.getModel().getAccesses().isEmpty()
                ? List.of()
                : Arrays.stream(accessesByFeature).filter(Objects::nonNull).toList();
    }

    public @Nullable Attempt findAttempt(String name) {
        for (Attempt attempt : attemptsByFeature) {
            if (attempt != null && attempt.step.name().equals(name)) {
                return attempt;
            }
        }
        return null;
    }

    /** Returns how long {@code node} took. */
    public long getDurationMs(Node node) {
        return getRun(node).endMs() - getRun(node).startMs();
    }

    /** Calls {@code visitor} for this execution and all that it caused, callers first. */
    public void visitExecutions(Consumer<Execution> visitor) {
        visitor.accept(this);
        for (Attempt attempt : attemptsByFeature) {
            if (attempt != null && attempt.callee != null) {
                attempt.callee.visitExecutions(visitor);
            }
        }
    }

    NodeRun getRun(Node node) {
        return Objects.requireNonNull(nodeRuns[node.getFeature()]);
    }

    @Override
    public String toString() {
        return value + " after " + (endMs - startMs) + " ms "
                + listAttempts().stream()
                        .map(each -> each.step.name() + "=" + each.value + " " + (each.startMs - startMs) + ".."
                                + (each.endMs - startMs))
                        .toList()
                + listAccesses();
    }
}
