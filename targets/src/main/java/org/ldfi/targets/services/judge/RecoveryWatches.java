package org.ldfi.targets.services.judge;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.ldfi.model.Experiment;
import org.ldfi.targets.services.history.Call;
import org.ldfi.targets.services.history.Observation;
import org.ldfi.targets.services.run.RunMode;
import org.ldfi.targets.services.run.ServiceEnvironment;
import org.ldfi.targets.services.scenario.SandboxDriver;

/** Chooses the {@link RecoveryCheck}s of a passing experiment. Thread-safe. */
final class RecoveryWatches {
    /** From this window on, a burst shows the failure of a {@link RunMode#REPEATED} watch so much sooner that it precedes that watch. */
    private static final Duration MIN_LONG_WINDOW = Duration.ofSeconds(10);

    private final ServiceEnvironment environment;
    /** For each request without faults and fault, the first experiment that has passed with that fault. */
    private final Map<List<Object>, Experiment> firstExperimentsByFault = new ConcurrentHashMap<>();

    RecoveryWatches(ServiceEnvironment environment) {
        this.environment = environment;
    }

    /** {@code plainWatches} has the passes of one experiment, for each of their phases. {@code hasRepeatedWatch} says whether a {@link RunMode#REPEATED} watch will follow. */
    List<QuiescenceCheck> listWatches(List<QuiescenceCheck> plainWatches, boolean hasRepeatedWatch) {
        // A process that has served a request may rely on what a crashed instance has given it, such as a session.
        QuiescenceCheck watch = plainWatches.stream()
                .max(Comparator.comparingInt(RecoveryWatches::countFiredFaults)
                        .thenComparing(other -> other.phase() > 0
                                && other.phase()
                                        <= other.baseline().predecessors().size())
                        .thenComparingInt(other -> -other.phase()))
                .orElse(null);
        if (watch == null || watch.getFaults().size() == 0) {
            return List.of();
        }
        Experiment experiment = watch.attempt().experiment();
        boolean isFirst = claimFaults(experiment) || environment.failures.countUnexplainedFailures(experiment) > 0;
        boolean hasOnlyCrashes =
                experiment.faults().countCrashes() == experiment.faults().size();
        List<QuiescenceCheck> watches = new ArrayList<>();
        if (((isFirst || hasOnlyCrashes) && watch.passes().stream().anyMatch(this::hasRestartableCrash))
                || (isFirst && watch.passes().stream().anyMatch(environment.executor.settler::hasUnclosedCall))) {
            watches.add(watch.withMode(RunMode.UNREPAIRED));
        }
        if (!isFirst
                || environment.file.repeatCount() == 1
                || !SandboxDriver.hasRestartableState(environment.file, watch.baseline())) {
            return watches;
        }
        if (!hasRepeatedWatch || environment.file.timing().lateWindow().compareTo(MIN_LONG_WINDOW) >= 0) {
            watches.add(watch.withMode(RunMode.BURST));
        }
        if (canRepeatLaterCheck(experiment) && watches.stream().noneMatch(this::restartsBeforeWindow)) {
            watches.add(watch.withMode(RunMode.FOLLOWED));
        }
        return watches;
    }

    private boolean canRepeatLaterCheck(Experiment experiment) {
        return environment.file.expectation().command() != null
                && environment.file.usesRunId()
                && !environment.getProfile().hasLatestOnlyCheck(experiment);
    }

    /** The window of such a watch also follows requests without faults. */
    private boolean restartsBeforeWindow(QuiescenceCheck watch) {
        return CrashedInstances.needsWindow(watch) && watch.passes().stream().anyMatch(this::hasRestartableCrash);
    }

    private static int countFiredFaults(QuiescenceCheck watch) {
        return watch.passes().stream()
                .mapToInt(pass -> pass.firedFaults().size())
                .max()
                .orElseThrow();
    }

    /** Returns whether {@code experiment} is the first with one of its faults. That keeps the cost linear in the number of injection points. */
    private boolean claimFaults(Experiment experiment) {
        List<Experiment> firstExperiments = experiment.faults().faults().stream()
                .map(fault -> firstExperimentsByFault.computeIfAbsent(
                        List.of(experiment.withoutFaults(), fault), key -> experiment))
                .toList();
        return firstExperiments.size() == 1 || firstExperiments.contains(experiment);
    }

    private boolean hasRestartableCrash(Observation run) {
        return run.findDownInstances().stream()
                .map(name -> name.contains(".") ? Call.getService(name) : name)
                .anyMatch(service -> environment.file.getService(service).start() != null);
    }
}
