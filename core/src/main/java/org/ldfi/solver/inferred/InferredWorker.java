package org.ldfi.solver.inferred;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Cause;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Probe;
import org.ldfi.model.TargetException;
import org.ldfi.model.TraceNode;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.SearchWorker;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.StrategyWorker;
import org.ldfi.solver.Task;
import org.ldfi.solver.TaskResult;
import org.ldfi.solver.inferred.learn.Learner;
import org.ldfi.solver.inferred.learn.PreparedProbe;
import org.ldfi.solver.inferred.learn.ProbeMethod;
import org.ldfi.solver.inferred.proto.Delta;
import org.ldfi.solver.inferred.proto.FailingSets;
import org.ldfi.solver.inferred.proto.Job;
import org.ldfi.solver.inferred.proto.Plan;

/**
 * The worker's half of the search with inferred lineage. It advances its own learner as it merges the deltas. A task of an
 * earlier plan already has its result, so a late copy of one does nothing.
 */
public final class InferredWorker implements StrategyWorker {
    private final SearchOptions options;
    private final ReadWriteLock lock = new ReentrantReadWriteLock();
    private final Map<Long, Learner> concludedLearners = new HashMap<>();
    private final Map<Integer, PreparedProbe> runningProbes = new ConcurrentHashMap<>();
    /** By seed and fault set. The learner goes on changing while these sets are confirmed. */
    private final Map<List<Object>, Cause> earlyCauses = new HashMap<>();

    private @Nullable Learner learner;
    private @Nullable SearchWorker modelWorker;
    private Plan plan = Plan.getDefaultInstance();
    private int planNumber;

    public InferredWorker(SearchOptions options) {
        this.options = options;
    }

    @Override
    public void mergeDelta(ByteString bytes) {
        Delta delta = SolverCodec.parseMessage(Delta.parser(), bytes);
        if (delta.hasModelSearchDelta()) {
            SearchWorker worker = runLocked(lock.readLock(), () -> Objects.requireNonNull(modelWorker));
            worker.mergeDeltas(worker.getLineageVersion(), List.of(delta.getModelSearchDelta()));
        } else {
            runLocked(lock.writeLock(), () -> advanceLearner(delta));
        }
    }

    private Delta advanceLearner(Delta delta) {
        if (delta.hasProfile()) {
            learner = new Learner(
                    options, delta.getProfile(), learner == null ? 1 : learner.getNextProbeId(), ProbeMethod::new);
        }
        Learner current = Objects.requireNonNull(learner);
        delta.getObservations()
                .getProbesList()
                .forEach(probe -> current.acceptObservation(probe.getProbeId(), probe.getObservation()));
        if (delta.hasModelSets()) {
            current.acceptModelSets(delta.getModelSets());
        } else if (delta.hasNextPlan()) {
            runningProbes.clear();
            planNumber = delta.getNextPlan();
            plan = current.createPlan();
            FailingSets early = plan.getEarlySets();
            for (FailingSets.Entry entry : early.getEntriesList()) {
                earlyCauses.putIfAbsent(
                        List.of(plan.getSeed(), FaultSet.parse(entry.getFaultIdsList())),
                        SolverCodec.decodeCause(early.getCauses(entry.getCause())));
            }
            modelWorker =
                    plan.hasModelRequestCount() ? new SearchWorker(ModelSearch.createOptions(options, plan)) : null;
        } else if (delta.hasSummary()) {
            concludedLearners.put(plan.getSeed(), current);
        }
        return delta;
    }

    @Override
    public ByteString reduceTrace(Experiment experiment, Evidence evidence, TraceNode root, boolean offersProbes) {
        return ByteString.EMPTY;
    }

    @Override
    public Probe createProbe(Experiment experiment) {
        return runLocked(lock.readLock(), () -> {
            PreparedProbe probe = findProbe(experiment.probeId());
            if (probe == null) {
                return Probe.EMPTY;
            }
            runningProbes.put(experiment.probeId(), probe);
            return probe.createProbe();
        });
    }

    @Override
    public ByteString reduceProbe(Experiment experiment, Probe probe, List<Evidence> traces) {
        return runLocked(lock.readLock(), () -> {
            PreparedProbe prepared = findProbe(experiment.probeId());
            return prepared == null ? ByteString.EMPTY : prepared.reduceTraces(traces);
        });
    }

    private @Nullable PreparedProbe findProbe(int probeId) {
        PreparedProbe running = runningProbes.remove(probeId);
        return running != null || learner == null || !learner.hasProbe(probeId)
                ? running
                : learner.prepareProbe(probeId);
    }

    @Override
    public @Nullable Cause findCause(Experiment experiment) {
        lock.readLock().lock();
        try {
            Learner concluded = concludedLearners.get(experiment.seed());
            Cause early = earlyCauses.get(List.of(experiment.seed(), experiment.faults()));
            return early != null || concluded == null ? early : concluded.findCause(experiment);
        } finally {
            lock.readLock().unlock();
        }
    }

    @Override
    public ByteString solveJob(ByteString bytes) {
        Job job = SolverCodec.parseMessage(Job.parser(), bytes);
        return runLocked(lock.readLock(), () -> {
            if (!job.hasModelTask()) {
                return plan.toByteString();
            }
            if (modelWorker == null || job.getModelTask().getPlan() != planNumber) {
                return ByteString.EMPTY;
            }
            Task task = SolverCodec.decodeTask(job.getModelTask().getTask());
            TaskResult result =
                    task instanceof Task.Run run ? runModel(modelWorker, run) : modelWorker.solveJob((Task.Solve) task);
            return SolverCodec.encodeResult(result).toByteString();
        });
    }

    private TaskResult runModel(SearchWorker worker, Task.Run run) {
        try {
            return worker.reduceAnswer(
                    run,
                    worker.callTarget(
                            run.experiment(), Objects.requireNonNull(learner).getModel()),
                    1);
        } catch (TargetException exception) {
            throw new IllegalStateException("the learned model did not run " + run.experiment(), exception);
        }
    }

    private static <T> T runLocked(Lock held, Supplier<T> action) {
        held.lock();
        try {
            return action.get();
        } finally {
            held.unlock();
        }
    }
}
