package org.ldfi.solver.inferred;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.Probe;
import org.ldfi.model.TargetException;
import org.ldfi.model.TraceNode;
import org.ldfi.solver.AuditExtension;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.SearchWorker;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.StrategyWorker;
import org.ldfi.solver.Task;
import org.ldfi.solver.TaskResult;
import org.ldfi.solver.inferred.learn.Learner;
import org.ldfi.solver.inferred.learn.PreparedProbe;
import org.ldfi.solver.inferred.proto.Delta;
import org.ldfi.solver.inferred.proto.Job;
import org.ldfi.solver.inferred.proto.Plan;

/**
 * The worker's half of the search with inferred lineage. It advances its own learner as it merges the deltas. It knows only
 * the probes of its last plan.
 */
public final class InferredWorker implements StrategyWorker {
    private final SearchOptions options;
    private final ReadWriteLock lock = new ReentrantReadWriteLock();

    private final Map<Integer, PreparedProbe> runningProbes = new ConcurrentHashMap<>();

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
            learner = new Learner(options, delta.getProfile(), learner == null ? 1 : learner.getNextProbeId());
        }
        Learner current = Objects.requireNonNull(learner);
        delta.getObservations()
                .getProbesList()
                .forEach(probe -> current.acceptObservation(probe.getProbeId(), probe.getObservation()));
        if (delta.hasModelSets()) {
            current.acceptModelSets(
                    delta.getModelSets(), new AuditExtension(delta.getMaxListedCount(), delta.getSampleCount()));
        } else if (delta.hasNextPlan()) {
            runningProbes.clear();
            planNumber = delta.getNextPlan();
            plan = current.createPlan();
            modelWorker =
                    plan.hasModelRequestCount() ? new SearchWorker(ModelSearch.createOptions(options, plan)) : null;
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
            PreparedProbe probe = learner == null ? null : learner.prepareProbe(experiment.probeId());
            if (probe == null) {
                return Probe.EMPTY;
            }
            runningProbes.put(experiment.probeId(), probe);
            return probe.createProbe();
        });
    }

    @Override
    public long getPlanDigest() {
        return runLocked(lock.readLock(), () -> plan.getProbes().getDigest());
    }

    @Override
    public ByteString reduceProbe(Experiment experiment, Probe probe, List<Evidence> traces) {
        return runLocked(lock.readLock(), () -> {
            PreparedProbe prepared = runningProbes.remove(experiment.probeId());
            if (prepared == null && learner != null) {
                prepared = learner.prepareProbe(experiment.probeId());
            }
            // An empty observation is not marked as answered.
            return prepared == null ? ByteString.EMPTY : prepared.reduceTraces(traces);
        });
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
