package org.ldfi.solver.guarded;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Supplier;
import org.ldfi.lineage.graph.BrokenPromiseException;
import org.ldfi.lineage.graph.Lineage;
import org.ldfi.lineage.graph.proto.LineageDelta;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.TraceNode;
import org.ldfi.solver.RequestGroups;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.StrategyWorker;
import org.ldfi.solver.guarded.proto.Job;
import org.ldfi.solver.guarded.proto.JobAnswer;
import org.ldfi.solver.guarded.proto.JobKind;

/** The worker's half of the guarded search: it reduces traces and solves jobs against its copy of the lineage. */
public final class GuardedWorker implements StrategyWorker {
    private final SearchOptions options;
    private final RequestGroups requestGroups;
    private final Lineage lineage;
    private final ReadWriteLock lock = new ReentrantReadWriteLock();

    public GuardedWorker(SearchOptions options) {
        this.options = options;
        requestGroups = new RequestGroups(options);
        lineage = new Lineage(
                options.seeds(),
                options.requests(),
                options.classBy(),
                options.filter().kinds());
    }

    @Override
    public void mergeDelta(ByteString delta) {
        lock.writeLock().lock();
        try {
            lineage.mergeDelta(SolverCodec.parseMessage(LineageDelta.parser(), delta));
        } finally {
            lock.writeLock().unlock();
        }
    }

    @Override
    public ByteString reduceTrace(Experiment experiment, Evidence evidence, TraceNode root) {
        return readLineage(
                () -> lineage.reduceEvidence(experiment, evidence, root).toByteString());
    }

    @Override
    public ByteString reduceIncompleteEvidence(Experiment experiment, Evidence evidence) {
        return readLineage(
                () -> lineage.reduceEvidence(experiment, evidence, null).toByteString());
    }

    @Override
    public ByteString solveJob(ByteString job) {
        return readLineage(
                () -> solveDomains(SolverCodec.parseMessage(Job.parser(), job)).toByteString());
    }

    private ByteString readLineage(Supplier<ByteString> reader) {
        lock.readLock().lock();
        try {
            return reader.get();
        } finally {
            lock.readLock().unlock();
        }
    }

    private JobAnswer solveDomains(Job job) {
        AnswerBuilder answer = new AnswerBuilder();
        List<Lineage.Domain> domains = lineage.listDomains();
        SplittableRandom random = new SplittableRandom(job.getRandomSeed());
        try {
            for (int index = 0; index < domains.size(); index++) {
                Workspace workspace = new Workspace(options, requestGroups, domains.get(index));
                if (job.getKind() == JobKind.AUDIT) {
                    int count = (job.getRunCount() + index) / domains.size();
                    AuditSampler.sampleSets(workspace, job.getSize(), count, random, answer);
                } else if (job.getKind() != JobKind.ENUMERATE) {
                    findWitnesses(workspace, job, answer);
                } else if (!FailureGoal.enumerateSets(workspace, job, answer)) {
                    return JobAnswer.newBuilder().setUnfinished(true).setSplitDepth(workspace.splitDepth).build();
                }
            }
        } catch (BrokenPromiseException exception) {
            answer.message.setBrokenPromise(String.valueOf(exception.getMessage()));
        }
        return answer.message.build();
    }

    private static void findWitnesses(Workspace workspace, Job job, AnswerBuilder answer) {
        CandidateSet candidates = new CandidateSet(workspace, job.getRunCount() > 0);
        if (job.getRuleKeysCount() == 0) {
            WitnessPlanner.planWitnesses(workspace, job, candidates);
        }
        LongList unfinishedKeys =
                job.getRunCount() > 0 && candidates.getCandidates().size() > Integer.getInteger("skip", 20)
                        ? LongList.of()
                        : HypothesisGoal.searchRules(workspace, job, candidates);
        answer.message
                .addAllUnfinishedRuleKeys(unfinishedKeys).setSplitDepth(Math.max(answer.message.getSplitDepth(), workspace.splitDepth))
                .setUnfinished(answer.message.getUnfinishedRuleKeysCount() > 0)
                .setCandidateCount(answer.message.getCandidateCount()
                        + candidates.getCandidates().size());
        if (job.getKind() == JobKind.GATHER) {
            for (Packer.Pack pack : Packer.packCandidates(workspace, job, candidates.getCandidates())) {
                for (int request :
                        workspace.incompleteRuns.listRequestsToRun(workspace, pack.classIndex, pack.faults)) {
                    answer.addRun(workspace, request, pack.faults)
                            .setSize(pack.size)
                            .setPacked(pack.witnessCount > 1
                                    || !workspace.isInScope(pack.faults, workspace.options.maxFaults()));
                }
            }
        }
    }
}
