package org.ldfi.solver;

import com.google.protobuf.InvalidProtocolBufferException;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;
import org.ldfi.lineage.graph.proto.Observation;
import org.ldfi.model.Judgement;
import org.ldfi.model.Outcome;

/**
 * The results of an earlier {@link SearchVersion} from which a guarded search learns. A stored result names only its task, whose
 * id means nothing here, so it is matched to a counted experiment by its judgement. Equal judgements have equal traces, or
 * belong to probes, and an observation names its own graph. So a wrong match changes no fact of the lineage.
 */
public final class InheritedRuns {
    /** The part of a judgement that no strategy refines. */
    private record Signature(Outcome outcome, String reason, long evidenceDigest) {
        static Signature of(Judgement judgement) {
            return new Signature(judgement.outcome(), judgement.reason(), judgement.evidenceDigest());
        }
    }

    private InheritedRuns() {}

    /**
     * Returns how many of the first {@code runs} the guarded search has reduced. Every complete run of that search has a fragment,
     * which the observations of the searches that may follow it never have.
     */
    public static int countGuardedRuns(Stream<TaskResult.Ran> runs) {
        int count = 0;
        boolean hasFragment = false;
        for (Iterator<TaskResult.Ran> iterator = runs.iterator(); iterator.hasNext(); count++) {
            TaskResult.Ran run = iterator.next();
            Observation observation;
            try {
                observation = Observation.parseFrom(run.observation());
            } catch (InvalidProtocolBufferException exception) {
                break;
            }
            if (!observation.hasFragment()
                    && observation.getContractViolation().isEmpty()
                    && run.judgement().outcome() != Outcome.MISSING_EVIDENCE) {
                break;
            }
            hasFragment |= observation.hasFragment();
        }
        return hasFragment ? count : 0;
    }

    /** Passes each of {@code runs} to {@code consumer}, with the row of its experiment. A repeated run gets the row of the first. */
    static void matchRuns(
            Stream<TaskResult.Ran> runs, ExperimentTable experiments, ObjIntConsumer<TaskResult.Ran> consumer) {
        Map<Signature, IntList> rowsBySignature = new HashMap<>();
        Map<Signature, Integer> runCounts = new HashMap<>();
        runs.forEachOrdered(run -> {
            if (runCounts.isEmpty()) {
                indexRows(experiments, rowsBySignature);
            }
            Signature signature = Signature.of(run.judgement());
            int runCount = runCounts.merge(signature, 1, Integer::sum);
            IntList rows = rowsBySignature.get(signature);
            if (rows != null) {
                consumer.accept(run, rows.getInt(Math.min(runCount, rows.size()) - 1));
            }
        });
    }

    private static void indexRows(ExperimentTable experiments, Map<Signature, IntList> rowsBySignature) {
        for (int index = 0; index < experiments.getExperimentCount(); index++) {
            CountedExperiment counted = experiments.getCountedExperiment(index);
            rowsBySignature
                    .computeIfAbsent(Signature.of(counted.judgement()), absent -> new IntArrayList())
                    .add(experiments.findRow(counted.experiment()));
        }
    }
}
