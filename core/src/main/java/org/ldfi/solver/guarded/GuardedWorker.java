package org.ldfi.solver.guarded;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.ldfi.lineage.graph.Lineage;
import org.ldfi.lineage.graph.proto.LineageDelta;
import org.ldfi.lineage.graph.proto.ProbePlan;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.Probe;
import org.ldfi.model.Request;
import org.ldfi.model.TraceNode;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.StrategyWorker;
import org.ldfi.solver.diagram.DiagramCodec;
import org.ldfi.solver.diagram.DiagramUnion;
import org.ldfi.solver.diagram.FailingSetDiagram;
import org.ldfi.solver.guarded.proto.Job;
import org.ldfi.solver.guarded.proto.JobAnswer;
import org.ldfi.solver.guarded.proto.SmallerSetsDelta;

/** The worker's half of the guarded search: it reduces traces and solves jobs against its copy of the lineage. */
public final class GuardedWorker implements StrategyWorker {
    private final List<Request> requests;
    private final Map<Integer, ByteString> plansByProbeId = new ConcurrentHashMap<>();
    private final WorkspacePool workspaces;
    private final Lineage lineage;

    private final ReadWriteLock lock = new ReentrantReadWriteLock();

    /** The minimal failing sets of the complete sizes. */
    private volatile FailingSetDiagram smallerSets = FailingSetDiagram.NO_SETS;

    public GuardedWorker(SearchOptions options) {

        requests = options.requests();
        workspaces = new WorkspacePool(options);
        lineage = createLineage(options);
    }

    static Lineage createLineage(SearchOptions options) {
        return new Lineage(options.seeds(), options.requests(), options.classBy(), options.filter());
    }

    @Override
    public void mergeDelta(ByteString bytes) {
        LineageDelta delta = SolverCodec.parseMessage(LineageDelta.parser(), bytes);
        if (delta.hasProbe()) {
            plansByProbeId.put(delta.getProbe().getProbeId(), delta.getProbe().toByteString());
            return;
        }
        if (delta.hasFailingSets()) {
            addSmallerSets(SolverCodec.parseMessage(SmallerSetsDelta.parser(), delta.getFailingSets()));
            return;
        }
        lock.writeLock().lock();
        try {
            lineage.mergeDelta(delta);
            workspaces.clearLineageValues();
        } finally {
            lock.writeLock().unlock();
        }
    }

    @Override
    public ByteString reduceTrace(Experiment experiment, Evidence evidence, TraceNode root, boolean offersProbes) {
        return readLineage(() -> lineage.reduceEvidence(experiment, evidence, root).toBuilder()
                .setOffersProbes(offersProbes)
                .build()
                .toByteString());
    }

    @Override
    public Probe createProbe(Experiment experiment) {
        return ProbePlanner.createProbe(getPlan(experiment), requests);
    }

    @Override
    public ByteString reduceProbe(Experiment experiment, Probe probe, List<Evidence> traces) {
        IntList depths = ProbePlanner.listDepths(getPlan(experiment));
        return readLineage(() -> lineage.reduceProbe(probe, traces, depths).toByteString());
    }

    @Override
    public ByteString reduceIncompleteEvidence(Experiment experiment, Evidence evidence) {
        return readLineage(
                () -> lineage.reduceEvidence(experiment, evidence, null).toByteString());
    }

    @Override
    public ByteString solveJob(ByteString bytes) {
        Job job = SolverCodec.parseMessage(Job.parser(), bytes);
        return readLineage(() -> {
            JobAnswer answer = job.getLineageVersion() == lineage.getVersion()
                    ? new JobSolver(job, smallerSets).solveDomains(lineage.listDomains(), workspaces)
                    : JobAnswer.newBuilder().setOutdated(true).build();
            return answer.toByteString();
        });
    }

    /** Returns the lineage version that a job must name. */
    public int getVersion() {
        return lineage.getVersion();
    }

    private void addSmallerSets(SmallerSetsDelta delta) {
        FailingSetDiagram known = delta.getClearsSets() ? FailingSetDiagram.NO_SETS : smallerSets;
        smallerSets = delta.getDiagramsCount() == 0
                ? known
                : DiagramUnion.uniteDiagrams(Stream.concat(
                                Stream.of(known),
                                delta.getDiagramsList().stream().map(DiagramCodec::decompressDiagram))
                        .toList());
    }

    private ProbePlan getPlan(Experiment experiment) {
        return SolverCodec.parseMessage(
                ProbePlan.parser(), Objects.requireNonNull(plansByProbeId.get(experiment.probeId())));
    }

    private ByteString readLineage(Supplier<ByteString> reader) {
        lock.readLock().lock();
        try {
            return reader.get();
        } finally {
            lock.readLock().unlock();
        }
    }
}
