package org.ldfi.simulation;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Future;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.FaultKind;
import org.ldfi.model.SpanKind;
import org.ldfi.simulation.MidRunCrashes.CrashError;
import org.ldfi.simulation.ReplicaRotation.InitialAttempt;
import org.ldfi.simulation.Timeline.Moment;
import org.ldfi.simulation.Timeline.Step;

/** What one invocation of a {@link Handler} can do. Time is virtual, and no method blocks. Only that invocation may use it, on its own thread. */
public final class CallContext {
    private static final Set<String> FAILED_RESULTS = Set.of("error", "timeout", "unavailable");
    /** About 139 years. Sums of such durations do not overflow. */
    private static final long MAX_DURATION_MS = 1L << 42;

    private static final long MAX_TIME_MS = 1L << 60;
    private static final int MAX_CLOCK_READ_COUNT = 1_000_000;

    /** The errors of this invocation's assertions, even if they were caught, except by an assertion that expects them. */
    final Set<Throwable> failedAssertions = new LinkedHashSet<>();
    /** The errors that a test library has caught. Each fails the run again if it is rethrown, even as a cause. */
    final Set<Throwable> caughtAssertions = new LinkedHashSet<>();

    /** Whether {@link #startBranch} has returned a future for which the handler has not waited yet. */
    boolean hasPendingBranch;

    private final SpanNode span;
    private final SimulationRun run;
    private final Position position;
    private final Map<String, Integer> countsByName = new HashMap<>();
    /** The attempts that this invocation, or a branch of it, has made before it saw any result. Its behaviour determines them. */
    private final List<InitialAttempt> initialAttempts = new ArrayList<>();

    private final Step step;
    private boolean hasSeenResult;
    private int clockReadCount;
    private int stepCount;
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
     * @param replicas belongs to this invocation alone
     */
    record Position(
            String service,
            String instance,
            String input,
            String behaviour,
            String replicaSuffix,
            String pathPrefix,
            String branchSuffix,
            ReplicaRotation replicas) {}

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
     * A branch continues that sequence. Its attempts before it sees any result count in it, and a failed stage counts as one on each other service.
     *
     * @throws CallFailedException if it fails or takes longer than {@code timeoutMs}. A message takes 1 ms each way
     */
    public String call(String service, String input, long timeoutMs) {
        checkUse(timeoutMs >= 1, "timeoutMs must be at least 1");
        checkUse(service != null && input != null, "the service and the input of a call must not be null");
        String callName = service + position.branchSuffix();
        int number = countName(callName);
        startStep("call-" + service + "-" + number);
        position.replicas().countEarlierAttempts(span.endMs);
        int replica = position.replicas().getNextNumber(service);
        if (!hasSeenResult) {
            initialAttempts.add(new InitialAttempt(service, replica, span.endMs));
        }
        endInitialSteps();
        SpanNode attempt = run.performAttempt(
                new SimulationRun.Attempt(
                        service, input, callName + "@" + number, replica, position, limitDurationMs(timeoutMs)),
                span.endMs,
                span.stageCount);
        position.replicas().recordAttempt(service, replica, FAILED_RESULTS.contains(attempt.result));
        return checkResult(addStage(List.of(attempt)).get(0));
    }

    /** Starts all {@code branches} at once, waits for the last, and returns their responses, including {@code error}. */
    public List<String> runParallel(Handler... branches) {
        return runParallelStage(false, branches).stream()
                .map(child -> child.result)
                .toList();
    }

    /** With {@code exposesFailure}, this handler gets the exceptions of the branches. */
    List<SpanNode> runParallelStage(boolean exposesFailure, Handler... branches) {
        checkUse(branches.length > 0, "runParallel needs a branch");
        String name = "parallel" + countName("(parallel)");
        List<SpanNode> spans = new ArrayList<>();
        List<List<InitialAttempt>> attemptsByBranch = new ArrayList<>();
        List<InitialAttempt> earlierAttempts = new ArrayList<>();
        for (Handler branch : branches) {
            SpanNode child = createBranchSpan(name + "-" + spans.size(), span.stageCount);
            if (hasSteps()) {
                crashBeforeStep(child);
            }
            if (!child.isTruncated()) {
                List<InitialAttempt> attempts = runBranch(child, branch, exposesFailure, earlierAttempts);
                attemptsByBranch.add(attempts);
                earlierAttempts.addAll(attempts);
            } else if (spans.size() + 1 < branches.length) {
                earlierAttempts.addAll(listAttemptsOfSkippedBranch(child.name, branch));
            }
            spans.add(child);
        }
        addBranchStage(spans, attemptsByBranch);
        return spans;
    }

    /** Runs {@code branch}, which a crash prevents, in a pass that does not count. */
    private List<InitialAttempt> listAttemptsOfSkippedBranch(String name, Handler branch) {
        return run.timeline.computeInExtraPass(
                position.pathPrefix() + formatBranchBehaviour(name),
                () -> runBranch(createBranchSpan(name, 0), branch, false, List.of()));
    }

    /**
     * Returns the response of {@code branch}.
     *
     * @throws CallFailedException if it fails or takes longer than {@code timeoutMs}. It is not cancelled
     */
    public String runWithDeadline(long timeoutMs, Handler branch) {
        return checkResult(runDeadlineStage(timeoutMs, branch, false).result);
    }

    /**
     * Starts {@code branch} for code that expects a future, such as a {@code TimeLimiter}. The handler's next step must be {@code get} on it,
     * whose timeout is virtual. If the branch throws, that is the cause of the exception, as with any future.
     */
    public Future<String> startBranch(Handler branch) {
        checkUse(true, "");
        hasPendingBranch = true;
        return new BranchFuture(this, branch);
    }

    SpanNode runDeadlineStage(long timeoutMs, Handler branch, boolean exposesFailure) {
        checkUse(timeoutMs >= 1, "timeoutMs must be at least 1");
        String name = "deadline" + countName("(deadline)");
        startStep("start-" + name);
        long deadlineMs = limitDurationMs(timeoutMs);
        SpanNode deadline = new SpanNode(name, new SpanKind.Deadline(deadlineMs), span.endMs, span.stageCount);
        SpanNode child = createBranchSpan(name, 0);
        List<InitialAttempt> attempts = runBranch(child, branch, exposesFailure, List.of());
        deadline.setDeadlineChild(child, deadlineMs);
        addBranchStage(List.of(deadline), List.of(attempts));
        return deadline;
    }

    /** Advances this handler's clock by {@code durationMs}. */
    public void sleep(long durationMs) {
        checkUse(durationMs >= 0, "durationMs must not be negative");
        span.endMs += limitDurationMs(durationMs);
        checkInstance();
        resumeHandler("");
    }

    /** Code without a timeout passes {@code Long.MAX_VALUE}. */
    static long limitDurationMs(long durationMs) {
        return Math.min(durationMs, MAX_DURATION_MS);
    }

    /** Returns a number from 0 to 1 that depends on the seed and on all that this handler has seen. */
    double drawJitter() {
        if (run.breakerJitterPosition == null) {
            resumeHandler("");
        }
        long jitterPosition = run.breakerJitterPosition == null ? historyHash : run.breakerJitterPosition;
        return new SplittableRandom(31 * jitterPosition + run.experiment.seed()).nextDouble();
    }

    /** Returns the time to the code under test. The spans do not show what that code decides by it. */
    long readClockMs() {
        run.isStructured = false;
        if (++clockReadCount > MAX_CLOCK_READ_COUNT) {
            throw run.recordInvalidUse("a handler has read the clock " + MAX_CLOCK_READ_COUNT
                    + " times, and virtual time passes only in calls and sleeps; sleep in the loop that waits");
        }
        return span.endMs;
    }

    /** Records a side effect, such as a charge, for {@link Simulation#assertAtMost}. */
    public void incrementCounter(String counter) {
        checkUse(counter != null, "the counter must not be null");
        startStep("increment-" + countName("(increment)"));
        run.incrementCounter(counter);
        addLeaf("add", new SpanKind.CounterAdd(counter), "ok");
    }

    /** Returns whether the request's attribute {@code key} has one of {@code values}. */
    public boolean hasAttribute(String key, String... values) {
        checkUse(
                key != null && values.length > 0 && Stream.of(values).allMatch(Objects::nonNull),
                "hasAttribute needs a key and a value, and none may be null");
        SpanKind.AttributeTest test = new SpanKind.AttributeTest(key, List.of(values));
        boolean isMatch = test.matches(run.experiment.request());
        endInitialSteps();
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
        run.checkUse(this, span.endMs < MAX_TIME_MS, "the virtual clock has overflowed; limit the loop that sleeps");
    }

    SimulationRun getRun() {
        return run;
    }

    long getTimeMs() {
        return span.endMs;
    }

    /** Returns whether this is the client itself, and not a branch of it. */
    boolean isClient() {
        return position.instance().isEmpty() && position.branchSuffix().isEmpty();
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
        endInitialSteps();
        return reportSharedCounter(counter, minCount);
    }

    /** As {@link #testSharedCounter}, for a result that decides nothing in the handler. */
    boolean reportSharedCounter(String counter, int minCount) {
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

    /** A branch may depend on all that this handler has seen. */
    private SpanNode createBranchSpan(String name, int branchStage) {
        return new SpanNode(
                name,
                new SpanKind.Internal(formatBranchBehaviour(name) + position.replicaSuffix(), false),
                span.endMs,
                branchStage);
    }

    private String formatBranchBehaviour(String name) {
        StringBuilder behaviour =
                new StringBuilder(position.behaviour()).append('/').append(name);
        span.children.forEach(child ->
                behaviour.append('/').append(child.result.length()).append(':').append(child.result));
        return behaviour.toString();
    }

    /** Returns the initial attempts of {@code branch}. One with mutable captures may tell this handler more than its response. */
    private List<InitialAttempt> runBranch(
            SpanNode child, Handler branch, boolean exposesFailure, List<InitialAttempt> earlierAttempts) {
        run.isStructured = run.isStructured && run.sharedObjects.hasOnlyVisibleState(branch);
        CallContext context = run.invokeHandler(
                branch,
                child,
                new Position(
                        position.service(),
                        position.instance(),
                        position.input(),
                        formatBranchBehaviour(child.name),
                        position.replicaSuffix(),
                        position.pathPrefix(),
                        position.branchSuffix() + "." + child.name,
                        position.replicas().createCopy(earlierAttempts)));
        if (exposesFailure && child.failure != null) {
            child.result += ": " + Failures.describeChain(child.failure);
            run.isStructured &= !Failures.hasOwnFields(child.failure);
        }
        return context.initialAttempts;
    }

    /** Call it before a step whose result the handler sees. */
    private void endInitialSteps() {
        hasSeenResult = true;
        position.replicas().countEarlierAttempts(span.endMs);
        position.replicas().discardPendingAttempts();
    }

    private void addBranchStage(List<SpanNode> branches, List<List<InitialAttempt>> attemptsByBranch) {
        if (!hasSeenResult) {
            attemptsByBranch.forEach(initialAttempts::addAll);
        }
        endInitialSteps();
        addStage(branches);
        position.replicas()
                .recordStage(
                        IntStream.range(0, branches.size())
                                .mapToObj(index -> new ReplicaRotation.Branch(
                                        attemptsByBranch.get(index),
                                        branches.get(index).failure != null
                                                || FAILED_RESULTS.contains(branches.get(index).result)))
                                .toList(),
                        run::countReplicas);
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
