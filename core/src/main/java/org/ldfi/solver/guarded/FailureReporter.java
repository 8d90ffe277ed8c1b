package org.ldfi.solver.guarded;

import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.ldfi.lineage.graph.proto.LineageDelta;
import org.ldfi.model.Cause;
import org.ldfi.model.Experiment;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Judgement;
import org.ldfi.model.Request;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.SetSummary;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.StrategyContext;
import org.ldfi.solver.guarded.proto.IncompleteSet;
import org.ldfi.solver.guarded.proto.JobAnswer;
import org.ldfi.solver.guarded.proto.ProposedRun;
import org.ldfi.solver.guarded.proto.SmallerSetsDelta;

/** Reports the failing sets of finished enumerations. The search ignores a set that is reported again. */
final class FailureReporter {
    private final SearchOptions options;
    private final StrategyContext context;

    private boolean hasReports;

    /** The diagrams of the derived sets of the sizes below the largest. Each worker knows those that gave incomplete evidence. */
    private final Set<ByteString> smallerDiagrams = new HashSet<>();

    private SmallerSetsDelta.Builder unpublishedDelta = SmallerSetsDelta.newBuilder();

    FailureReporter(SearchOptions options, StrategyContext context) {
        this.options = options;
        this.context = context;
    }

    void reportSets(JobBatch batch, int round) {
        SetSummary sets = batch.drainSets();
        context.reportFailingSets(sets, round);
        if (batch.getSize() < options.maxFaults()) {
            sets.listDiagrams().stream().filter(smallerDiagrams::add).forEach(unpublishedDelta::addDiagrams);
        }
        reportIncompleteSets(batch.drainAnswers(), round);
    }

    /** Passes on the sets of a {@link Question.Forecast}. */
    void reportLikelySets(JobBatch batch, int round) {
        batch.drainAnswers();
        context.reportLikelySets(batch.drainSets(), round);
    }

    /** Reports each set once for each cause, since the diagram keeps the requests of every report. */
    private void reportIncompleteSets(List<JobAnswer> answers, int round) {
        record CausedSet(long seed, FaultSet faults, Cause cause) {}
        Map<CausedSet, BitSet> requestsBySet = new LinkedHashMap<>();
        for (JobAnswer answer : answers) {
            hasReports = true;
            List<Fault> faults =
                    answer.getFaultIdsList().stream().map(Fault::parse).toList();
            for (IncompleteSet set : answer.getIncompleteSetsList()) {
                FaultSet faultSet = decodeFaults(faults, set.getFaultsList());
                BitSet requests = requestsBySet.computeIfAbsent(
                        new CausedSet(set.getSeed(), faultSet, getCause(set, faultSet)), absent -> new BitSet());
                requests.or(SolverCodec.decodeBitSet(set.getRequests()));
                set.getListedRequestsList().forEach(requests::set);
            }
        }
        requestsBySet.forEach((set, requests) -> {
            // Other runs of the set may stand for all the requests of these.
            if (!requests.isEmpty()) {
                context.reportFailingSet(set.seed(), requests, set.faults(), set.cause(), round);
            }
        });
    }

    /** Tells the workers the reported sets, up to {@code size}, whose supersets the searches of the larger sizes leave out. */
    void publishSmallerSets(int size) {
        if (size < options.maxFaults()) {
            ByteString sets = unpublishedDelta.build().toByteString();
            unpublishedDelta = SmallerSetsDelta.newBuilder();
            context.publishDelta(
                    LineageDelta.newBuilder().setFailingSets(sets).build().toByteString());
        }
    }

    boolean hasReports() {
        return hasReports;
    }

    void forgetReports() {
        hasReports = false;
        smallerDiagrams.clear();
        unpublishedDelta = SmallerSetsDelta.newBuilder().setClearsSets(true);
    }

    static Experiment decodeExperiment(ProposedRun run, List<Fault> faults, SearchOptions options) {
        return new Experiment(
                run.getSeed(),
                options.requests().get(run.getRequestIndex()),
                decodeFaults(faults, run.getFaultsList()));
    }

    static FaultSet decodeFaults(List<Fault> faults, List<Integer> indexes) {
        return new FaultSet(indexes.stream().map(faults::get).toList());
    }

    private Cause getCause(IncompleteSet set, FaultSet faults) {
        Request request = options.requests().get(set.getRequestIndex());
        Judgement judgement = context.getJudgement(new Experiment(set.getSeed(), request, faults));
        return Objects.requireNonNull(Objects.requireNonNull(judgement).cause());
    }
}
