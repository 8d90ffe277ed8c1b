package org.ldfi.simulation;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Future;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.FaultKind;
import org.ldfi.model.SpanKind;
import org.ldfi.simulation.MidRunCrashes.CrashError;
import org.ldfi.simulation.Timeline.Moment;
import org.ldfi.simulation.Timeline.Step;

/** What one invocation of a {@link Handler} can do. Time is virtual, and no method blocks. Only that invocation may use it, on its own thread. */
public final class CallContext {
    private static final Set<String> FAILED_RESULTS = Set.of("error", "timeout", "unavailable");

    /** Whether {@link #startBranch} has returned a future for which the handler has not waited yet. */
    boolean hasPendingBranch;

    private final SpanNode span;
    private final SimulationRun run;
    private final Position position;
    private final Map<String, Integer> countsByName = new HashMap<>();
    private final Step step;
    private int stepCount;
    /** The stages in which a branch has failed. The next branch may be their retry. */
    private int failedBranchStageCount;
    /** A hash of the input and of all that the handler has seen. */
    private long historyHash;

    private @Nullable RandomGenerator random;

    /**
     * @param service empty in the client
     * @param instance empty in the client
     * @param behaviour determines what a stateless handler does, together with the results of its children
     * @param replicaSuffix tells the replicas apart in the evidence, if each has its own objects
     * @param pathPrefix the path of the enclosing attempt with a slash, or empty in the client
     * @param branchSuffix makes the names of a branch's attempts unique in its handler
     * @param replicaOffset the replica of the first attempt to each service. {@code behaviour} determines it
     */
    record Position(
            String service,
            String instance,
            String input,
            String behaviour,
            String replicaSuffix,
            String pathPrefix,
            String branchSuffix,
            int replicaOffset) {}

    CallContext(SimulationRun run, SpanNode span, Position position, Step step) {
        this.step = step;
        this.run = run;
        this.span = span;
        this.position = position;
        this.historyHash = position.behaviour().hashCode();
    }

    /** Returns the text that the caller has sent. */
    public String getInput() {
        return position.input();
    }

    /** As {@link #call(String, String, long)}, with an empty input. */
    public String call(String service, long timeoutMs) {
        return call(service, "", timeoutMs);
    }

    /**
     * Makes one attempt, and returns the response. A handler's first attempt goes to replica 0, and each further one to the next.
     * A branch starts one replica later for each earlier stage of branches that has failed.
     *
     * @throws CallFailedException if it fails or takes longer than {@code timeoutMs}. A message takes 1 ms each way
     */
    public String call(String service, String input, long timeoutMs) {
        checkUse(timeoutMs >= 1, "timeoutMs must be at least 1");
        String callName = service + position.branchSuffix();
        int number = countName(callName);
        startStep("call-" + service + "-" + number);
        SpanNode attempt = run.performAttempt(
                new SimulationRun.Attempt(service, input, callName + "@" + number, number, position, timeoutMs),
                span.endMs,
                span.stageCount);
        return checkResult(addStage(List.of(attempt)).get(0));
    }

    /** Starts all {@code branches} at once, waits for the last, and returns their responses, including {@code error}. */
    public List<String> runParallel(Handler... branches) {
        checkUse(branches.length > 0, "runParallel needs a branch");
        String name = "parallel" + countName("(parallel)");
        List<SpanNode> spans = new ArrayList<>();
        for (Handler branch : branches) {
            spans.add(runBranch(name + "-" + spans.size(), branch, span.stageCount, hasSteps()));
        }
        return addBranchStage(spans);
    }

    /**
     * Returns the response of {@code branch}.
     *
     * @throws CallFailedException if it fails or takes longer than {@code timeoutMs}. It is not cancelled
     */
    public String runWithDeadline(long timeoutMs, Handler branch) {
        return checkResult(runDeadlineStage(timeoutMs, branch));
    }

    /**
     * Starts {@code branch} for code that expects a future, such as a {@code TimeLimiter}. The handler's next step must be {@code get} on it,
     * whose timeout is virtual. If the branch fails, the cause of the exception is a {@link CallFailedException}.
     */
    public Future<String> startBranch(Handler branch) {
        checkUse(true, "");
        hasPendingBranch = true;
        return new BranchFuture(this, branch);
    }

    String runDeadlineStage(long timeoutMs, Handler branch) {
        checkUse(timeoutMs >= 1, "timeoutMs must be at least 1");
        String name = "deadline" + countName("(deadline)");
        startStep("start-" + name);
        SpanNode deadline = new SpanNode(name, new SpanKind.Deadline(timeoutMs), span.endMs, span.stageCount);
        deadline.setDeadlineChild(runBranch(deadline.name, branch, 0, false), timeoutMs);
        return addBranchStage(List.of(deadline)).get(0);
    }

    /** Advances this handler's clock by {@code durationMs}. */
    public void sleep(long durationMs) {
        checkUse(durationMs >= 0, "durationMs must not be negative");
        span.endMs += durationMs;
        checkInstance();
        resumeHandler("");
    }

    void performBackoff(long durationMs) {
        run.jitter.startBackoff(historyHash);
        sleep(durationMs);
    }

    /** Records a side effect, such as a charge, for {@link Simulation#assertAtMost}. */
    public void incrementCounter(String counter) {
        checkUse(true, "");
        startStep("increment-" + countName("(increment)"));
        run.incrementCounter(counter);
        addLeaf("add", new SpanKind.CounterAdd(counter), "ok");
    }

    /** Returns whether the request's attribute {@code key} has one of {@code values}. */
    public boolean hasAttribute(String key, String... values) {
        checkUse(values.length > 0, "hasAttribute needs a value");
        SpanKind.AttributeTest test = new SpanKind.AttributeTest(key, List.of(values));
        boolean isMatch = test.matches(run.experiment.request());
        addLeaf("attribute", test, String.valueOf(isMatch));
        return isMatch;
    }

    /** Returns a generator that depends only on the run's seed, the service and the input. */
    public RandomGenerator getRandom() {
        if (random == null) {
            random = new SplittableRandom(run.experiment.seed() * 0x1_0000_0001L
                    + position.behaviour().hashCode());
        }
        return random;
    }

    void checkUse(boolean hasValidArguments, String message) {
        run.checkUse(this, hasValidArguments, message);
    }

    String getInstance() {
        return position.instance();
    }

    boolean hasCrashed() {
        return span.isTruncated();
    }

    /** The handler's code goes on, and has seen {@code result}. */
    void resumeHandler(String result) {
        historyHash = (historyHash + result.hashCode() + 1) * 0x9E37_79B9_7F4A_7C15L;
        run.jitter.resumeHandler(historyHash);
    }

    /** Adds the point of a {@code crash-before} fault. That is an internal span directly under a service's handler. */
    private void startStep(String name) {
        if (hasSteps()) {
            SpanNode marker = new SpanNode(name, SpanKind.Internal.PLAIN, span.endMs, span.stageCount);
            crashBeforeStep(marker);
            addStage(List.of(marker));
        }
    }

    private boolean hasSteps() {
        return !position.instance().isEmpty() && position.branchSuffix().isEmpty();
    }

    private void crashBeforeStep(SpanNode child) {
        if (run.crashes.isPossible
                && run.crashes.fireFault(
                        FaultKind.CRASH_BEFORE,
                        position.pathPrefix().substring(0, position.pathPrefix().length() - 1)
                                + FaultKind.STEP_SEPARATOR
                                + child.name,
                        this)) {
            child.truncateSpan(child.startMs);
        }
    }

    /** Ends the handler if its instance has crashed before the handler's present time. */
    private void checkInstance() {
        run.crashes.findCrashTimeMs(position.instance(), span.endMs, this).ifPresent(this::abortHandler);
    }

    private void abortHandler(long crashTimeMs) {
        span.truncateSpan(crashTimeMs);
        throw new CrashError();
    }

    Step createStep() {
        return step.createChild(stepCount++);
    }

    Moment createMoment() {
        return new Moment(span.endMs, false, createStep());
    }

    void addToSharedCounter(String counter) {
        run.timeline.recordEvent(counter, createMoment().delayToNextMs(), counter);
        addLeaf("add", new SpanKind.CounterAdd(counter), "ok");
    }

    /** Returns whether {@code counter} has at least {@code minCount} additions at strictly earlier times, in any handler. */
    boolean testSharedCounter(String counter, int minCount) {
        boolean isReached = run.timeline.readEvents(counter, createMoment()).size() >= minCount;
        addLeaf("test", new SpanKind.CounterTest(counter, minCount, false), String.valueOf(isReached));
        return isReached;
    }

    /** Makes {@link #testTimer} true after {@code delayMs}. It takes 1 ms, because only a missed deadline leaves a span running. */
    void startTimer(long delayMs) {
        SpanNode timer = new SpanNode("timer", SpanKind.Internal.PLAIN, span.endMs, 0);
        CallContext timerContext = new CallContext(run, timer, position, createStep());
        timer.endMs = Math.max(timer.startMs, delayMs);
        timerContext.addToSharedCounter(formatTimerName(delayMs));
        SpanNode deadline = new SpanNode("deadline", new SpanKind.Deadline(1), span.endMs, 0);
        deadline.setDeadlineChild(timer, 1);
        SpanNode wrapper = new SpanNode("start-timer-" + delayMs, SpanKind.Internal.PLAIN, span.endMs, span.stageCount);
        wrapper.children.add(deadline);
        wrapper.endMs = deadline.endMs;
        addStage(List.of(wrapper));
    }

    boolean testTimer(long delayMs) {
        return testSharedCounter(formatTimerName(delayMs), 1);
    }

    private static String formatTimerName(long delayMs) {
        return "timer of " + delayMs + " ms";
    }

    void addLeaf(String name, SpanKind kind, String result) {
        SpanNode leaf = new SpanNode(name + "@" + countName("(leaf)"), kind, span.endMs, span.stageCount);
        leaf.result = result;
        addStage(List.of(leaf));
    }

    /** A branch may depend on all that this handler has seen. One with mutable captures may tell it more than its response. */
    private SpanNode runBranch(String name, Handler branch, int branchStage, boolean isStep) {
        run.isStructured &=
                run.sharedObjects.attachBranch("/" + position.pathPrefix() + position.branchSuffix(), branch);
        StringBuilder behaviour =
                new StringBuilder(position.behaviour()).append('/').append(name);
        span.children.forEach(child ->
                behaviour.append('/').append(child.result.length()).append(':').append(child.result));
        SpanNode child = new SpanNode(
                name, new SpanKind.Internal(behaviour + position.replicaSuffix(), false), span.endMs, branchStage);
        if (isStep) {
            crashBeforeStep(child);
        }
        if (child.isTruncated()) {
            return child;
        }
        run.invokeHandler(
                branch,
                child,
                new Position(
                        position.service(),
                        position.instance(),
                        position.input(),
                        behaviour.toString(),
                        position.replicaSuffix(),
                        position.pathPrefix(),
                        position.branchSuffix() + "." + name,
                        position.replicaOffset() + failedBranchStageCount));
        return child;
    }

    private List<String> addBranchStage(List<SpanNode> branches) {
        List<String> results = addStage(branches);
        if (results.stream().anyMatch(FAILED_RESULTS::contains)) {
            failedBranchStageCount++;
        }
        return results;
    }

    private List<String> addStage(List<SpanNode> children) {
        span.stageCount++;
        span.children.addAll(children);
        long startMs = span.endMs;
        children.forEach(child -> span.endMs = Math.max(span.endMs, child.endMs));
        if (span.endMs > startMs) {
            checkInstance();
        }
        for (SpanNode child : children) {
            if (child.isTruncated()) {
                abortHandler(child.endMs);
            }
            resumeHandler(child.result);
        }
        return children.stream().map(child -> child.result).toList();
    }

    private int countName(String name) {
        return countsByName.merge(name, 1, Integer::sum);
    }

    static String checkResult(String result) {
        if (FAILED_RESULTS.contains(result)) {
            throw new CallFailedException(result);
        }
        return result;
    }
}
