package org.ldfi.targets.http;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Experiment;
import org.ldfi.model.Fault;

/** What earlier runs have shown. It holds for one version of the call names and of the settle times. Thread-safe. */
final class Knowledge {
    private static final int MAX_STORED_POINT_COUNT = 1_000_000;

    final int version;

    /** The calls that a baseline has shown to keep their replica. Other baselines need no long sequence for them. */
    final Set<String> fixedRoutes = ConcurrentHashMap.newKeySet();

    final ReplicaRouting routing = new ReplicaRouting();

    /** The locations of the faults that have made a caller wait for its timeout. */
    final Set<String> delayedLocations = ConcurrentHashMap.newKeySet();

    /** The experiments that have failed after a restart of everything that may hold state. */
    final Set<Experiment> verifiedFailures = ConcurrentHashMap.newKeySet();

    /** The combinations of behaviours under faults that have passed with all those instances newly started. */
    final Set<Set<UUID>> checkedCombinations = ConcurrentHashMap.newKeySet();

    /** The behaviours of newly started instances in their first request. */
    private final Set<UUID> firstBehaviours = ConcurrentHashMap.newKeySet();
    /** The behaviours of instances that had served only requests without faults since their start. */
    private final Set<UUID> laterBehaviours = ConcurrentHashMap.newKeySet();

    private final Map<Experiment, BaselineSlot> baselineSlots = new ConcurrentHashMap<>();
    private final Map<Experiment, Reach> reachesByExperiment = new LinkedHashMap<>(16, 0.75f, true);
    private int storedPointCount;

    /** Holds the baseline of one seed and request. The thread that records it holds the monitor. */
    static final class BaselineSlot {
        volatile @Nullable Baseline baseline;
    }

    /**
     * The injection points and the call sites that the runs of a passing experiment reached.
     *
     * @param reliablePoints those that did not need a stray error or timeout, as the retry of a call that failed once does
     */
    record Reach(Set<Fault> points, Set<Fault> reliablePoints, List<CallSite> sites) {}

    /** One call that the handler at {@code parentPath} made. */
    record CallSite(String parentPath, String callName, String instance) {}

    Knowledge(int version) {
        this.version = version;
    }

    /** Records the behaviours of the {@code restarted} instances, which were new in the run. */
    void addBehaviours(boolean isFirstRequest, Map<String, UUID> behavioursByInstance, Set<String> restarted) {
        behavioursByInstance.forEach((instance, behaviour) -> {
            if (restarted.contains(instance)) {
                (isFirstRequest ? firstBehaviours : laterBehaviours).add(behaviour);
            }
        });
    }

    /** A later request may behave like a first one. */
    boolean hasBehaviour(boolean isFirstRequest, UUID behaviour) {
        return firstBehaviours.contains(behaviour) || (!isFirstRequest && laterBehaviours.contains(behaviour));
    }

    BaselineSlot getBaselineSlot(Experiment faultFreeExperiment) {
        return baselineSlots.computeIfAbsent(faultFreeExperiment, key -> new BaselineSlot());
    }

    /** Returns {@code faultFreeExperiment}, unless it has no baseline yet and another experiment has. */
    Experiment chooseRecordedExperiment(Experiment faultFreeExperiment) {
        return Stream.concat(Stream.of(faultFreeExperiment), baselineSlots.keySet().stream())
                .filter(experiment -> getBaselineSlot(experiment).baseline != null)
                .findFirst()
                .orElse(faultFreeExperiment);
    }

    synchronized @Nullable Reach findReach(Experiment experiment) {
        return reachesByExperiment.get(experiment);
    }

    /** Returns the faults that must fire: those that the experiment without them reached. A refusal leaves no record. */
    Set<Fault> findExpectedFaults(Experiment experiment) {
        Set<Fault> faults = new HashSet<>();
        for (Fault fault : experiment.faults().faults()) {
            Reach reach = findReach(ExperimentJudge.removeFault(experiment, fault));
            if (!ExperimentJudge.isRefusal(fault)
                    && reach != null
                    && reach.reliablePoints().contains(fault)) {
                faults.add(fault);
            }
        }
        return faults;
    }

    /** Stores {@code reach}, and drops the least recently used ones beyond the limit. */
    synchronized void addReach(Experiment experiment, Reach reach) {
        if (reachesByExperiment.putIfAbsent(experiment, reach) == null) {
            storedPointCount += reach.points().size();
        }
        for (var reaches = reachesByExperiment.values().iterator(); storedPointCount > MAX_STORED_POINT_COUNT; ) {
            storedPointCount -= reaches.next().points().size();
            reaches.remove();
        }
    }
}
