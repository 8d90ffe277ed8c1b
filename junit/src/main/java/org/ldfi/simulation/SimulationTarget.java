package org.ldfi.simulation;

import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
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

    /** @param exceptions what the handlers have thrown, innermost first */
    public record Replay(Evidence evidence, List<Throwable> exceptions) {}

    static {
        if (SimulationTarget.class.getResource("/io/github/resilience4j/retry/internal/RetryImpl.class") != null) {
            RetryClock.installSleepFunction();
        }
    }

    /** {@code definition} fills a new simulation for each run. */
    public SimulationTarget(Consumer<Simulation> definition) {
        this.definition = definition;
    }

    @Override
    public void joinCampaign(CampaignContext campaign) {
        counterNames.joinCampaign(campaign);
    }

    /** Runs {@code experiment} twice. If the runs differ from each other or from a recent one, the answer names the first span that does. */
    @Override
    public Evidence run(Experiment experiment) {
        return runTwice(experiment, counterNames::addRun);
    }

    /** {@code counterListener} gets the asserted counters, and those that the run has incremented. */
    Evidence runTwice(Experiment experiment, BiConsumer<Set<String>, Set<String>> counterListener) {
        SimulationRun first = runPasses(experiment);
        counterListener.accept(first.getAssertedCounters(), first.getIncrementedCounters());
        Evidence evidence = first.getEvidence();
        return recentRuns
                .addRun(experiment, evidence)
                .or(() -> RecentRuns.findDifference(
                        experiment, evidence, runPasses(experiment).getEvidence()))
                .map(
                        difference -> evidence.withDefaults(
                                null,
                                difference
                                        + "; use CallContext.getRandom for random numbers, and keep no state in static fields or in the test instance"))
                .orElse(evidence);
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

    /** Runs {@code experiment} on the calling thread: once, or in several passes if it has jitter, a mid-run crash, or overlapping calls on one breaker or bulkhead. */
    public Replay replayExperiment(Experiment experiment) {
        SimulationRun run = runPasses(experiment);
        return new Replay(run.getEvidence(), run.exceptions);
    }

    private SimulationRun runPasses(Experiment experiment) {
        checkFaultKinds(experiment.faults().faults().stream().map(Fault::kind).toList());
        Timeline timeline = new Timeline();
        BackoffJitter jitter = new BackoffJitter(experiment.seed());
        for (int passCount = 0; passCount < MAX_PASS_COUNT; passCount++) {
            Simulation simulation = new Simulation();
            definition.accept(simulation);
            SimulationRun run = new SimulationRun(simulation, experiment, timeline, jitter);
            if (!jitter.runPass(run::runClient)) {
                timeline = new Timeline();
            } else if (timeline.isConsistent()) {
                return run;
            } else {
                timeline = timeline.createNextPass();
            }
        }
        throw new SimulationRun.InvalidUseError(
                "the mid-run crashes, or the calls on a circuit breaker or a bulkhead, have no stable order after "
                        + MAX_PASS_COUNT + " passes with the faults [" + experiment.faults()
                        + "]; overlapping handlers must not share other mutable objects or use Math.random");
    }
}
