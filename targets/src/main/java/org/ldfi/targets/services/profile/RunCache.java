package org.ldfi.targets.services.profile;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Experiment;
import org.ldfi.model.Fault;
import org.ldfi.model.Request;
import org.ldfi.targets.services.history.Baseline;
import org.ldfi.targets.services.naming.CallAliases;

/** What earlier runs have shown. It holds for one version of the call names. Thread-safe. */
public final class RunCache {
    private static final int MAX_STORED_POINT_COUNT = 1_000_000;

    public final int version;

    public final ReplicaRouting routing = new ReplicaRouting();
    public final SampledCalls sampledCalls = new SampledCalls();
    public final ExtraMessages extraMessages = new ExtraMessages();
    public final CallAliases aliases;

    private final Map<Experiment, BaselineSlot> baselineSlots = new ConcurrentHashMap<>();
    private final Map<Experiment, ReachedPoints> reachesByExperiment = new LinkedHashMap<>(16, 0.75f, true);
    private final Map<Experiment, Boolean> isVerifiedByRequest = new ConcurrentHashMap<>();
    private final Map<Experiment, Integer> settleVersionsByAnswer = new ConcurrentHashMap<>();
    private int storedPointCount;

    /** Holds the baseline of one seed and request. The thread that records it holds the monitor. */
    public static final class BaselineSlot {
        public volatile @Nullable Baseline baseline;

        /** The version of the {@link SettleTimes} under which {@link #baseline} was recorded. */
        public int settleVersion;

        /** Held during the watch of the request without faults, which concurrent control runs share. */
        public final Object watchMonitor = new Object();
    }

    /**
     * The injection points and the call sites that the runs of a passing experiment reached.
     *
     * @param reliablePoints those that did not need a stray error or timeout, as the retry of a call that failed once does
     */
    public record ReachedPoints(Set<Fault> points, Set<Fault> reliablePoints, List<CallSite> sites) {}

    /** One call that the handler at {@code parentPath} made. */
    public record CallSite(
            String parentPath,
            String callName,
            String instance,
            @Nullable String callerInstance) {}

    public RunCache(int version, CallAliases aliases) {
        this.aliases = aliases;
        this.version = version;
    }

    public BaselineSlot getBaselineSlot(Experiment faultFreeExperiment) {
        return baselineSlots.computeIfAbsent(faultFreeExperiment, key -> new BaselineSlot());
    }

    /** Returns whether the current thread is recording the baseline of {@code experiment}. */
    public boolean isRecordingBaseline(Experiment experiment) {
        BaselineSlot slot = baselineSlots.get(experiment);
        return slot != null && Thread.holdsLock(slot);
    }

    /** Streams the requests whose baselines this process has been asked for. */
    public Stream<Request> streamRequests() {
        return baselineSlots.keySet().stream().map(Experiment::request);
    }

    /** Returns {@code faultFreeExperiment}, unless it has no baseline yet and another experiment has. */
    public Experiment chooseRecordedExperiment(Experiment faultFreeExperiment) {
        return Stream.concat(Stream.of(faultFreeExperiment), baselineSlots.keySet().stream())
                .filter(experiment -> getBaselineSlot(experiment).baseline != null)
                .findFirst()
                .orElse(faultFreeExperiment);
    }

    public synchronized @Nullable ReachedPoints findReach(Experiment experiment) {
        return reachesByExperiment.get(experiment);
    }

    /** Returns the faults that must fire: those that the experiment without them reached. A refusal leaves no record. */
    public Set<Fault> findExpectedFaults(Experiment experiment) {
        Set<Fault> faults = new HashSet<>();
        for (Fault fault : experiment.faults().faults()) {
            ReachedPoints reach = findReach(experiment.withoutFault(fault));
            if (!fault.isRefusal() && reach != null && reach.reliablePoints().contains(fault)) {
                faults.add(fault);
            }
        }
        return faults;
    }

    public synchronized void removeReach(Experiment experiment) {
        ReachedPoints reach = reachesByExperiment.remove(experiment);
        storedPointCount -= reach == null ? 0 : reach.points().size();
    }

    /** Stores {@code reach}, and drops the least recently used ones beyond the limit. */
    public synchronized void addReach(Experiment experiment, ReachedPoints reach) {
        removeReach(experiment);
        reachesByExperiment.put(experiment, reach);
        storedPointCount += reach.points().size();
        for (var reaches = reachesByExperiment.values().iterator(); storedPointCount > MAX_STORED_POINT_COUNT; ) {
            storedPointCount -= reaches.next().points().size();
            reaches.remove();
        }
    }

    /** Records the first answer to {@code experiment}, with the version of the {@link SettleTimes} under which it ran. */
    public void addAnswer(Experiment experiment, int settleVersion) {
        settleVersionsByAnswer.putIfAbsent(experiment, settleVersion);
    }

    /** Returns whether no answer to {@code experiment} has run under an earlier version than {@code settleVersion}, and one has run under it. */
    public boolean hasCurrentAnswer(Experiment experiment, int settleVersion) {
        return settleVersionsByAnswer.getOrDefault(experiment, -1) == settleVersion;
    }

    /** Records that the request of {@code experiment} has made a call that may be rare, or a stray retry. */
    public void addUnconfirmedCall(Experiment experiment) {
        isVerifiedByRequest.putIfAbsent(experiment.withoutFaults(), false);
    }

    /** Returns true once for each request with an unconfirmed call. The caller must then verify that call. */
    public boolean claimUnconfirmedCall(Experiment experiment) {
        return isVerifiedByRequest.replace(experiment.withoutFaults(), false, true);
    }
}
