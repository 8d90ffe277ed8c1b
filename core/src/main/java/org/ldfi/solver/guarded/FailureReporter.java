package org.ldfi.solver.guarded;

import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.ldfi.lineage.graph.proto.LineageDelta;
import org.ldfi.model.Cause;
import org.ldfi.model.Experiment;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Judgement;
import org.ldfi.model.Request;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.StrategyContext;
import org.ldfi.solver.diagram.DiagramBuilder;
import org.ldfi.solver.diagram.DiagramCodec;
import org.ldfi.solver.diagram.FailingSetDiagram;
import org.ldfi.solver.guarded.proto.IncompleteSet;
import org.ldfi.solver.guarded.proto.JobAnswer;

/** Reports the failing sets of finished enumerations. The search ignores a set that is reported again. */
final class FailureReporter {
    private final SearchOptions options;
    private final StrategyContext context;

    private boolean hasReports;

    /** The derived sets of the sizes below the largest. Each worker knows those that gave incomplete evidence. */
    private DiagramBuilder smallerSets = new DiagramBuilder();

    FailureReporter(SearchOptions options, StrategyContext context) {
        this.options = options;
        this.context = context;
    }

    void reportSets(JobBatch batch, int round) {
        List<JobAnswer> answers = batch.drainAnswers();
        DiagramBuilder united = uniteSets(answers);
        if (united.countSets() > 0) {
            FailingSetDiagram sets = united.build();
            context.reportFailingSets(sets, round);
            if (batch.getSize() < options.maxFaults()) {
                smallerSets.addDiagram(sets);
            }
        }
        reportIncompleteSets(answers, round);
    }

    /** Passes on the sets of a {@link Question.Forecast}. */
    void reportLikelySets(JobBatch batch, int round) {
        context.reportLikelySets(uniteSets(batch.drainAnswers()).build(), round);
    }

    /** A merge copies parts of the diagram of all sets so far, so the answers are united first. */
    private static DiagramBuilder uniteSets(List<JobAnswer> answers) {
        DiagramBuilder united = new DiagramBuilder();
        answers.stream()
                .filter(JobAnswer::hasFailingSets)
                .forEach(answer -> united.addDiagram(DiagramCodec.decodeDiagram(answer.getFailingSets())));
        return united;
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
            ByteString sets = DiagramCodec.encodeDiagram(smallerSets.build()).toByteString();
            context.publishDelta(
                    LineageDelta.newBuilder().setFailingSets(sets).build().toByteString());
        }
    }

    boolean hasReports() {
        return hasReports;
    }

    void forgetReports() {
        hasReports = false;
        smallerSets = new DiagramBuilder();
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
