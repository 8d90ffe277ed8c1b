package org.ldfi.solver;

import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.ExitCauses;
import org.ldfi.model.Cause;
import org.ldfi.model.Experiment;
import org.ldfi.model.Interner;
import org.ldfi.model.Judgement;
import org.ldfi.model.Outcome;
import org.ldfi.model.Request;

/** Every requested experiment with its first result, as one row of primitive columns. */
final class ExperimentTable {
    private static final int NO_RESULT = -1;
    private static final Purpose[] PURPOSES = Purpose.values();

    private final FaultSetTable faultSets;
    private final Interner<Long> seeds = new Interner<>();
    private final Interner<Request> requests = new Interner<>();
    /** Judgements with a digest of 0, which many rows share. */
    private final Interner<Judgement> templates = new Interner<>();

    private final IntSequenceTable rows = new IntSequenceTable();
    private final IntArrayList templateIds = new IntArrayList();
    private final LongArrayList digests = new LongArrayList();
    private final IntArrayList rounds = new IntArrayList();
    private final ByteArrayList purposes = new ByteArrayList();
    private final IntArrayList countedRows = new IntArrayList();
    private final IntArrayList countedIndexes = new IntArrayList();
    /** Rows whose only result is from another search version. They are counted, but {@link #hasResult} is false. */
    private final BitSet inheritedRows = new BitSet();

    private final BitSet repeatedRows = new BitSet();
    private final BitSet freshResultRows = new BitSet();

    private BiFunction<Experiment, Cause, Cause> causeRefiner = (experiment, traced) -> traced;

    ExperimentTable(FaultSetTable faultSets) {
        this.faultSets = faultSets;
    }

    Purpose getPurpose(int row) {
        return PURPOSES[purposes.getByte(row)];
    }

    /** Returns the row of {@code experiment}. An existing row keeps its purpose and round. */
    int internExperiment(Experiment experiment, Purpose purpose, int round) {
        int row = rows.internSequence(new int[] {
            seeds.internValue(experiment.seed()),
            requests.internValue(experiment.request()),
            faultSets.internSet(experiment.faults()),
            experiment.probeId()
        });
        if (row == templateIds.size()) {
            templateIds.add(NO_RESULT);
            digests.add(0);
            countedIndexes.add(NO_RESULT);
            rounds.add(round);
            purposes.add((byte) purpose.ordinal());
        }
        return row;
    }

    /** Returns the row of {@code experiment}, or {@link IntSequenceTable#ABSENT}. */
    int findRow(Experiment experiment) {
        return rows.findId(new int[] {
            seeds.findId(experiment.seed()),
            requests.findId(experiment.request()),
            faultSets.findId(experiment.faults()),
            experiment.probeId()
        });
    }

    Experiment getExperiment(int row) {
        int[] key = rows.getSequence(row);
        return new Experiment(seeds.getValue(key[0]), requests.getValue(key[1]), faultSets.getSet(key[2]), key[3]);
    }

    boolean hasResult(int row) {
        return isCounted(row) && !inheritedRows.get(row);
    }

    boolean isCounted(int row) {
        return row != IntSequenceTable.ABSENT && getCountedIndex(row) != NO_RESULT;
    }

    /** Returns the index of a counted row in the order of the first results. */
    int getCountedIndex(int row) {
        return countedIndexes.getInt(row);
    }

    /** Sets the {@link Strategy#refineCause} of the current strategy. The stored causes depend only on the evidence. */
    void setCauseRefiner(BiFunction<Experiment, Cause, Cause> causeRefiner) {
        this.causeRefiner = causeRefiner;
    }

    Judgement getJudgement(int row) {
        Judgement judgement = replaceDigest(templates.getValue(templateIds.getInt(row)), digests.getLong(row));
        Cause traced = judgement.cause();
        if (traced == null) {
            return judgement;
        }
        Experiment experiment = getExperiment(row);
        return judgement.withCause(causeRefiner.apply(experiment, ExitCauses.addFaults(traced, experiment.faults())));
    }

    /** Returns the outcome of the result that was the {@code index}-th to be counted. */
    Outcome getCountedOutcome(int index) {
        return getOutcome(countedRows.getInt(index));
    }

    /** Returns the outcome of a counted row. */
    Outcome getOutcome(int row) {
        return templates.getValue(templateIds.getInt(row)).outcome();
    }

    /** Returns the number of requested experiments, with or without a result. */
    int getRowCount() {
        return templateIds.size();
    }

    @Nullable
    Judgement findJudgement(Experiment experiment) {
        int row = findRow(experiment);
        return hasResult(row) ? getJudgement(row) : null;
    }

    /** Records the first result of one task. If {@code row} has a result, {@code judgement} agrees with it. */
    void recordResult(int row, Judgement judgement, boolean freshTarget) {
        if (hasResult(row)) {
            repeatedRows.set(row);
        } else {
            templateIds.set(row, templates.internValue(replaceDigest(judgement, 0)));
            digests.set(row, judgement.evidenceDigest());
            inheritedRows.clear(row);
            if (!isCounted(row)) {
                countedIndexes.set(row, countedRows.size());
                countedRows.add(row);
            }
        }
        if (freshTarget) {
            freshResultRows.set(row);
        }
    }

    /** Counts a row that is not counted yet, with the result that another search version got for it. */
    void inheritResult(int row, Judgement judgement) {
        recordResult(row, judgement, false);
        inheritedRows.set(row);
    }

    /** Returns whether two tasks gave the row's result, at least one of them in a fresh target. */
    boolean isReproduced(int row) {
        return repeatedRows.get(row) && freshResultRows.get(row);
    }

    int getExperimentCount() {
        return countedRows.size();
    }

    /** Returns the experiment whose result was the {@code index}-th to be counted. */
    CountedExperiment getCountedExperiment(int index) {
        int row = countedRows.getInt(index);
        return new CountedExperiment(
                getExperiment(row), ExitCauses.removeFaults(getJudgement(row)), getPurpose(row), rounds.getInt(row));
    }

    private static Judgement replaceDigest(Judgement judgement, long digest) {
        return new Judgement(
                judgement.outcome(),
                judgement.reason(),
                digest,
                judgement.cause(),
                judgement.targetVersion(),
                judgement.nondeterminism(),
                judgement.notes(),
                judgement.unreachedFaults());
    }
}
