package org.ldfi.solver.guarded;

import org.ldfi.lineage.graph.Keys;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.StrategyContext;
import org.ldfi.solver.guarded.proto.Job;
import org.ldfi.solver.guarded.proto.JobKind;

/** Decides whether to pack, and how to size the solver jobs. Its choices affect time and cost, never the answer. */
final class JobPlanner {
    /** The packs of one round, if the workers are no reason to use more. Fewer packs collide more and add rounds. */
    private static final int PACKS_PER_ROUND = Integer.getInteger("packs", 128);
    /** Below this cost of an experiment, packing takes more solver time than it saves. */
    private static final double MIN_PACKED_EXPERIMENT_MS = 1;

    /** Keeps the work limit of a small graph above the cost of starting a job. */
    private static final int MIN_STATE_COUNT = 5000;

    private static final int STATES_PER_JOB = 1000;
    private static final int MAX_RULE_PARTS = Integer.getInteger("parts", 8);
    private static final long GOAL_WORK_PER_STATE = Long.getLong("gw", 60);
    private static final long ENUMERATION_WORK_PER_STATE = 200;

    private final SearchOptions options;
    private final StrategyContext context;
    private final LineageLedger ledger;
    private long experimentCount;
    private long totalElapsedMs;
    private long batchCount;

    JobPlanner(SearchOptions options, StrategyContext context, LineageLedger ledger) {
        this.options = options;
        this.context = context;
        this.ledger = ledger;
    }

    void recordExperiment(long elapsedMs) {
        experimentCount++;
        totalElapsedMs += elapsedMs;
    }

    /** A round has up to about as many hypotheses as the lineage has states; idle workers run those for free. */
    boolean shouldPack() {
        return switch (options.packing()) {
            case ON -> true;
            case OFF -> false;
            case AUTO ->
                totalElapsedMs >= MIN_PACKED_EXPERIMENT_MS * experimentCount
                        && ledger.getStateCount() > options.workerCount();
        };
    }

    JobBatch openBatch(JobKind kind, int size) {
        boolean isByRule = kind == JobKind.GATHER || kind == JobKind.PROVE;
        int partCount = isByRule && size > 1 || kind == JobKind.GATHER
                ? Math.min(Math.min(options.workerCount(), MAX_RULE_PARTS), 1 + ledger.getStateCount() / STATES_PER_JOB)
                : 1;
        int runCount = 0;
        if (kind == JobKind.AUDIT) {
            // Smaller sizes get a smaller audit, since each is a verdict too.
            runCount = size == options.maxFaults() ? options.auditCount() : (options.auditCount() + 9) / 10;
        } else if (isByRule && shouldPack()) {
            boolean fillsWorkers = options.packing() == SearchOptions.Packing.AUTO;
            runCount = Math.max(PACKS_PER_ROUND, fillsWorkers ? options.workerCount() * 3 / 4 : 0) / partCount;
        }
        Job template = Job.newBuilder()
                .setKind(kind)
                .setSize(size)
                .setRunCount(runCount)
                .setAllowsLargeWitnesses(kind == JobKind.GATHER && runCount > 0)
                .setWorkLimit((MIN_STATE_COUNT + ledger.getStateCount())
                        * (isByRule ? GOAL_WORK_PER_STATE : ENUMERATION_WORK_PER_STATE))
                .setRandomSeed(Keys.combine(options.seeds().get(0), batchCount++))
                .build();
        return new JobBatch(context, options.workerCount(), template, partCount);
    }
}
