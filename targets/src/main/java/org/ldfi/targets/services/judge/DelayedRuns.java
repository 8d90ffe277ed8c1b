package org.ldfi.targets.services.judge;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.ldfi.model.Experiment;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultKind;
import org.ldfi.model.FaultSet;
import org.ldfi.targets.services.checker.RepeatPolicy;
import org.ldfi.targets.services.history.Call;
import org.ldfi.targets.services.history.Observation;
import org.ldfi.targets.services.run.EvidenceBuilder;
import org.ldfi.targets.services.run.ExperimentAttempt;

/** What the passing runs with a delayed request have reached beyond the other runs, such as a fallback for an instance that is marked down. Thread-safe. */
final class DelayedRuns {
    private final Map<Experiment, Coverage> coverageByExperiment = new ConcurrentHashMap<>();

    /**
     * The delayed runs of one experiment.
     *
     * @param version grows when the attempts of the experiment become outdated
     * @param points the injection points that they reached, and the other passes of their phase did not
     * @param recurringPoints those that two of them reached, which rules out a stray retry
     * @param latestRunsByPhase these show which parts of the names of their calls are generated
     */
    record Coverage(
            int version,
            Set<Fault> points,
            Set<Fault> recurringPoints,
            Set<Fault> firedFaults,
            Map<Integer, Observation> latestRunsByPhase) {
        Coverage(int version) {
            this(
                    version,
                    ConcurrentHashMap.newKeySet(),
                    ConcurrentHashMap.newKeySet(),
                    ConcurrentHashMap.newKeySet(),
                    new ConcurrentHashMap<>());
        }
    }

    /** Returns whether one of {@code faults} can begin before the request, so that a health check notices it. */
    static boolean hasInstanceFault(FaultSet faults) {
        return faults.faults().stream().anyMatch(fault -> !fault.kind().isOnAttempt());
    }

    static boolean hasOnlyInstanceFaults(FaultSet faults) {
        return faults.faults().stream().noneMatch(fault -> fault.kind().isOnAttempt());
    }

    /** Records the passing {@code run} of {@code watch}, and returns whether it has reached a point for the first time. */
    boolean addRun(QuiescenceCheck watch, Observation run) {
        ExperimentAttempt attempt = watch.attempt();
        Experiment experiment = attempt.experiment();
        int version = attempt.cache().version + attempt.settleVersion();
        Coverage coverage = coverageByExperiment.merge(
                experiment, new Coverage(version), (old, empty) -> old.version() < version ? empty : old);
        if (coverage.version() > version) {
            return false;
        }
        Observation previousRun = coverage.latestRunsByPhase().put(watch.phase(), run);
        if (previousRun != null) {
            attempt.environment().names.learnMasks(previousRun, run);
        }
        // The commands that precede the request are not its calls.
        List<String> earlierPaths = run.streamCalls()
                .filter(call -> call.startNanos()
                        < attempt.environment().file.timing().lateWindow().toNanos())
                .map(Call::path)
                .toList();
        Set<Fault> points = new HashSet<>(EvidenceBuilder.collectPoints(experiment, run));
        points.removeIf(point -> earlierPaths.contains(point.getLocation()));
        watch.passes().forEach(pass -> points.removeAll(EvidenceBuilder.collectPoints(experiment, pass)));
        coverage.firedFaults().addAll(run.firedFaults().faults());
        for (Fault point : points) {
            if (!coverage.points().add(point)) {
                coverage.recurringPoints().add(point);
            }
        }
        return !coverage.recurringPoints().containsAll(points);
    }

    /** Returns whether the delayed requests show that callers treat an instance otherwise once its fault has lasted. */
    boolean hasOtherCalls(QuiescenceCheck watch) {
        return !getCoverage(watch.attempt().experiment()).recurringPoints().isEmpty() || hasUnrepeatedCall(watch);
    }

    /** Returns whether the phase of {@code watch} has a delayed run that is quick enough for repeats. A caller that avoids an instance does not wait for it. */
    boolean hasQuickRun(QuiescenceCheck watch) {
        Observation run =
                getCoverage(watch.attempt().experiment()).latestRunsByPhase().get(watch.phase());
        return run != null && RepeatPolicy.isQuick(run);
    }

    /** Returns whether the latest delayed run in the phase of {@code watch} has made a call that most of its passes lack, and so have hardly tested. */
    boolean hasUnrepeatedCall(QuiescenceCheck watch) {
        Observation run =
                getCoverage(watch.attempt().experiment()).latestRunsByPhase().get(watch.phase());
        long windowNanos =
                watch.attempt().environment().file.timing().lateWindow().toNanos();
        return Stream.ofNullable(run)
                .flatMap(Observation::streamCalls)
                .filter(call -> call.startNanos() >= windowNanos)
                .anyMatch(call -> 2 * countRunsWithCall(watch.passes(), call.callName())
                        < watch.passes().size());
    }

    private static long countRunsWithCall(List<Observation> runs, String callName) {
        return runs.stream()
                .filter(run -> run.streamCalls().map(Call::callName).anyMatch(callName::equals))
                .count();
    }

    /**
     * Returns whether {@code fault} hangs a replica of a service that the delayed runs of {@code experiment} call. Another process may have seen them
     * choose that replica, so it then counts as reached, and {@link #hasMissedFault} demands that it fires.
     */
    boolean adoptReplicaHang(Experiment experiment, Fault fault) {
        Set<Fault> points = getCoverage(experiment).recurringPoints();
        boolean isCalled = fault.kind() == FaultKind.HANG
                && points.stream()
                        .anyMatch(point -> point.kind() == FaultKind.HANG
                                && point.getRealService().equals(fault.getRealService()));
        if (isCalled) {
            points.add(fault);
        }
        return isCalled;
    }

    Coverage getCoverage(Experiment experiment) {
        return coverageByExperiment.getOrDefault(experiment, new Coverage(0));
    }

    /** Returns whether no delayed run of {@code experiment} fired {@code fault}, although those without that fault reach it. */
    boolean hasMissedFault(Experiment experiment, Fault fault) {
        return !fault.isRefusal()
                && getCoverage(experiment.withoutFault(fault)).recurringPoints().contains(fault)
                && !getCoverage(experiment).firedFaults().contains(fault);
    }
}
