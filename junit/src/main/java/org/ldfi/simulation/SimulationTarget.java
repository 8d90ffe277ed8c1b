package org.ldfi.simulation;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.RecentRuns;
import org.ldfi.model.CampaignContext;
import org.ldfi.model.CounterNameCheck;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultKind;
import org.ldfi.model.InputException;
import org.ldfi.model.OfferedKinds;
import org.ldfi.model.Target;

/** A {@link Simulation} as the target of a campaign. */
public final class SimulationTarget implements Target {
    static final List<FaultKind> FAULT_KINDS = Stream.concat(
                    OfferedKinds.COMMAND.kinds().stream(), OfferedKinds.COMMAND.declarable().stream())
            .toList();

    private static final int MAX_PASS_COUNT = 1000;

    private final Consumer<Simulation> definition;
    private final RecentRuns recentRuns = new RecentRuns();
    private final CounterNameCheck counterNames = new CounterNameCheck();
    private final VirtualClock baseClock;
    private final AtomicReference<@Nullable AbortedRun> firstAbortedRun = new AtomicReference<>();
    private final Map<Thread, Experiment> runningExperimentsByThread = new ConcurrentHashMap<>();
    private volatile @Nullable AbortedRun interruptedRun;

    /** @param exceptions what the handlers have thrown, innermost first */
    public record Replay(Evidence evidence, List<Throwable> exceptions) {}

    /** A run that has neither passed nor failed, because the simulation cannot execute it. */
    public record AbortedRun(Experiment experiment, Throwable cause) {}

    /** Only the first pass of a run sees retained state as the earlier runs have left it. */
    private record Passes(SimulationRun first, SimulationRun last) {}

    static {
        if (SimulationTarget.class.getResource("/io/github/resilience4j/retry/internal/RetryImpl.class") != null
                // Resilience4j 1 has neither this class nor the hook.
                && SimulationTarget.class.getResource("/io/github/resilience4j/core/functions/CheckedConsumer.class")
                        != null) {
            RetryClock.installSleepFunction();
        }
    }

    /** {@code definition} fills a new simulation for each run. */
    public SimulationTarget(Consumer<Simulation> definition) {
        this(definition, VirtualClock.readSystemClocks());
    }

    SimulationTarget(Consumer<Simulation> definition, VirtualClock baseClock) {
        this.baseClock = baseClock;
        Instrumenter.installTransformer();
        this.definition = definition;
    }

    @Override
    public void joinCampaign(CampaignContext campaign) {
        counterNames.joinCampaign(campaign);
    }

    /** Runs {@code experiment} twice. If the runs differ from each other or from a recent one, the answer names the first span that does. */
    @Override
    public Evidence run(Experiment experiment) {
        return runTwice(experiment, counterNames::addRun).evidence();
    }

    /** As {@link #run}, outside a campaign. */
    public Replay runTwice(Experiment experiment) {
        return runTwice(experiment, (assertedCounters, incrementedCounters) -> {});
    }

    /** {@code counterListener} gets the asserted counters, and those that the run has incremented. */
    Replay runTwice(Experiment experiment, BiConsumer<Set<String>, Set<String>> counterListener) {
        AbortedRun abortedRun = firstAbortedRun.get();
        if (abortedRun != null) {
            // Another thread may have used a context after the end of its run.
            throw new SimulationRun.InvalidUseError(
                    "the run with the faults [" + abortedRun.experiment().faults() + "] was aborted: "
                            + abortedRun.cause().getMessage());
        }
        Passes passes = runPasses(experiment);
        Passes repetition = runPasses(experiment);
        SimulationRun run = passes.last();
        counterListener.accept(run.getAssertedCounters(), run.getIncrementedCounters());
        // Code that initializes a static field lazily writes it only in the first run of the JVM.
        run.isStructured = repetition.last().isStructured;
        Evidence evidence = run.getEvidence();
        String nondeterminism = recentRuns
                .addRun(experiment, evidence)
                .or(() -> RecentRuns.findDifference(
                        experiment, evidence, repetition.last().getEvidence()))
                .or(() -> passes.first().equals(run)
                        ? Optional.empty()
                        : RecentRuns.findDifference(
                                experiment,
                                passes.first().getEvidence(),
                                repetition.first().getEvidence()))
                .map(difference -> difference
                        + "; keep no state in static fields or in the test instance, take ids from a counter that the"
                        + " test method creates, and take other random numbers from CallContext.getRandom")
                .orElse(null);
        return new Replay(evidence.withDefaults(null, nondeterminism), run.exceptions);
    }

    /** Returns the first run that has thrown an error, or whose context was used after its end. */
    public Optional<AbortedRun> findAbortedRun() {
        return Optional.ofNullable(firstAbortedRun.get());
    }

    /** Returns a run that has not ended, with its stack, or else the last one that an interrupt has ended. */
    public Optional<AbortedRun> findBlockedRun() {
        return runningExperimentsByThread.entrySet().stream()
                .findFirst()
                .map(entry -> {
                    Throwable cause = new IllegalStateException("the run has not ended; this is its stack");
                    cause.setStackTrace(entry.getKey().getStackTrace());
                    return new AbortedRun(entry.getValue(), cause);
                })
                .or(() -> Optional.ofNullable(interruptedRun));
    }

    @Override
    public void checkFaultKinds(List<FaultKind> kinds) {
        for (FaultKind kind : kinds) {
            if (!FAULT_KINDS.contains(kind)) {
                throw new InputException(
                        "a simulation does not inject the fault kind " + kind.getLabel() + "; expected one of "
                                + FAULT_KINDS.stream().map(FaultKind::getLabel).toList());
            }
        }
    }

    /** Runs {@code experiment} on the calling thread: once, or in several passes if it has a mid-run crash, or overlapping calls on one breaker or bulkhead. */
    public Replay replayExperiment(Experiment experiment) {
        SimulationRun run = runPasses(experiment).last();
        return new Replay(run.getEvidence(), run.exceptions);
    }

    private Passes runPasses(Experiment experiment) {
        checkFaultKinds(experiment.faults().faults().stream().map(Fault::kind).toList());
        Consumer<Throwable> abortListener =
                cause -> firstAbortedRun.compareAndSet(null, new AbortedRun(experiment, cause));
        runningExperimentsByThread.put(Thread.currentThread(), experiment);
        VirtualClock clock = baseClock.withPhase(experiment.seed());
        VirtualClock.CURRENT.set(clock);
        try {
            Passes passes = repeatPasses(experiment, clock, abortListener);
            Instrumenter.checkFailure();
            passes.last().exceptions.stream()
                    .flatMap(exception -> Failures.listThrowables(exception).stream())
                    .filter(InterruptedException.class::isInstance)
                    .findFirst()
                    .ifPresent(cause -> interruptedRun = new AbortedRun(experiment, cause));
            return passes;
        } catch (RuntimeException | Error e) {
            abortListener.accept(e);
            throw e;
        } finally {
            VirtualClock.CURRENT.remove();
            runningExperimentsByThread.remove(Thread.currentThread());
        }
    }

    private Passes repeatPasses(Experiment experiment, VirtualClock clock, Consumer<Throwable> abortListener) {
        Timeline timeline = new Timeline();
        SimulationRun first = null;
        for (int passCount = 0; passCount < MAX_PASS_COUNT; passCount++) {
            Simulation simulation = new Simulation();
            definition.accept(simulation);
            SimulationRun run = new SimulationRun(simulation, experiment, timeline, clock, abortListener::accept);
            run.runClient();
            first = first == null ? run : first;
            if (timeline.isConsistent()) {
                return new Passes(first, run);
            }
            timeline = timeline.createNextPass();
        }
        throw new SimulationRun.InvalidUseError(
                "the mid-run crashes, or the calls on a circuit breaker or a bulkhead, have no stable order after "
                        + MAX_PASS_COUNT + " passes with the faults [" + experiment.faults()
                        + "]; overlapping handlers must not share other mutable objects or use Math.random");
    }
}
