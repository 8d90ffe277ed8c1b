package org.ldfi.benchmarks.solvers;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Function;
import org.ldfi.model.FaultSet;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.diagram.DiagramCodec;
import org.ldfi.solver.guarded.GuardedWorker;
import org.ldfi.solver.guarded.proto.Job;
import org.ldfi.solver.guarded.proto.JobAnswer;
import org.ldfi.solver.guarded.proto.JobKind;

/** The solvers that list a lineage's minimal failing sets. */
enum Design {
    /** The product's interval bounds with branch and bound, as one job for each size. */
    BOUNDS,
    DIAGRAMS,
    EAGER_SAT,
    LAZY_SAT;

    record Answer(List<FaultSet> sets, String statistics) {}

    /** Loads the lineage, and returns the search, which stops with an exception if its thread is interrupted. */
    Callable<Answer> prepareSearch(LearnedLineage lineage, int maxFaults) {
        return switch (this) {
            case BOUNDS -> prepareProduct(lineage, maxFaults);
            case DIAGRAMS ->
                prepareVerified(lineage, maxFaults, verifier -> new DiagramSolver(verifier).enumerateSets(maxFaults));
            case EAGER_SAT, LAZY_SAT ->
                prepareVerified(
                        lineage,
                        maxFaults,
                        verifier -> new SatSolver(verifier, maxFaults, this == LAZY_SAT).enumerateSets());
        };
    }

    private static Callable<Answer> prepareVerified(
            LearnedLineage lineage, int maxFaults, Function<SetVerifier, String> solver) {
        SetVerifier verifier = new SetVerifier(lineage);
        return () -> {
            verifier.checkIncompleteRuns(maxFaults);
            String statistics = solver.apply(verifier);
            return new Answer(verifier.listFaultSets(), statistics);
        };
    }

    private static Callable<Answer> prepareProduct(LearnedLineage lineage, int maxFaults) {
        GuardedWorker worker = new GuardedWorker(lineage.options());
        lineage.deltas().forEach(worker::mergeDelta);
        int version = worker.getVersion();
        return () -> {
            List<FaultSet> sets = new ArrayList<>();
            for (int size = 0; size <= maxFaults; size++) {
                Job job = Job.newBuilder()
                        .setKind(JobKind.ENUMERATE)
                        .setSize(size)
                        .setWorkLimit(Long.MAX_VALUE / 2)
                        .setWorkPerSet(60)
                        .setLineageVersion(version)
                        .build();
                JobAnswer answer = SolverCodec.parseMessage(JobAnswer.parser(), worker.solveJob(job.toByteString()));
                if (answer.hasFailingSets()) {
                    DiagramCodec.decompressDiagram(answer.getFailingSets())
                            .streamSets()
                            .forEach(set -> sets.add(set.faults()));
                }
            }
            return new Answer(sets.stream().distinct().toList(), "");
        };
    }
}
