package org.ldfi.solver.guarded;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.ldfi.model.Experiment;
import org.ldfi.model.Fault;
import org.ldfi.solver.AuditExtension;
import org.ldfi.solver.Purpose;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.StrategyContext;
import org.ldfi.solver.guarded.proto.JobAnswer;
import org.ldfi.solver.guarded.proto.ProposedRun;

/** Opens the audit of each size, and tracks its runs. Each method's {@code determinedSize} is the largest size in which no set reaches a hypothesis. */
final class Audits {
    /** An audit may have a million runs, each of which takes a kilobyte once it is requested. So only about this many are at once. */
    private static final int MIN_WINDOW_SIZE = 4096;

    private static final int WINDOW_SIZE_PER_WORKER = 16;
    private static final int RUNS_PER_BLOCK = 1024;

    /** Runs that are not requested yet, as an encoded {@link JobAnswer} whose runs hold indexes into {@code faults}. */
    private record Block(ByteString runs, List<Fault> faults, int size, int priority, int round) {}

    private final SearchOptions options;
    private final StrategyContext context;
    private final OpenQuestions questions;
    private final LineageStore store;
    private final Map<Experiment, Integer> sizesByRun = new HashMap<>();
    private final Queue<Block> blocks = new ArrayDeque<>();

    /** For each size that has any, the number of its entries in {@link #sizesByRun} and {@link #blocks}. */
    private final NavigableMap<Integer, Integer> openCountsBySize = new TreeMap<>();

    /** The sizes whose early audit found too few sets that derive success. They are audited again beside slow runs, and once they are determined. */
    private final BitSet shortSizes = new BitSet();

    /** By size, the digests of the provisional audits that found enough sets. They are checked once the size is determined. */
    private final Map<Integer, Long> provisionalDigests = new HashMap<>();

    /**
     * By size, the lineage versions of the other early audits that found enough sets. A later version needs an audit of what it has added. That
     * may take a further round, so a mesh, which cannot break a promise, has no entries.
     */
    private final Map<Integer, Integer> auditedVersions = new HashMap<>();

    /** The audits up to this size have been opened. */
    private int openedSize;

    Audits(SearchOptions options, StrategyContext context, OpenQuestions questions, LineageStore store) {
        this.store = store;
        this.options = options;
        this.context = context;
        this.questions = questions;
    }

    /** Returns the largest size up to which every audit has its results. */
    int getAuditedSize() {
        int size = Math.min(openedSize, questions.getSmallestAuditSize() - 1);
        return openCountsBySize.isEmpty() ? size : Math.min(size, openCountsBySize.firstKey() - 1);
    }

    /** Opens the audits up to {@code size} that have not been opened, and those of the states that an early audit has not known. */
    void openAudits(int size, int determinedSize) {
        IntStream.rangeClosed(1, size)
                .filter(this::hasUnauditedVersion)
                .forEach(auditedSize -> openAudit(auditedSize, determinedSize, false));
        while (openedSize < size) {
            openAudit(++openedSize, determinedSize, false);
        }
    }

    private boolean hasUnauditedVersion(int size) {
        return auditedVersions.getOrDefault(size, Integer.MAX_VALUE) < store.getVersion();
    }

    /** Opens the new ones beside slow runs, after which they might take as long again. It also repeats those that an earlier lineage left short. */
    void openProvisionalAudits(int size, int determinedSize) {
        Arrays.stream(shortSizes.stream().toArray()).forEach(shortSize -> openAudit(shortSize, determinedSize, true));
        while (openedSize < size) {
            openAudit(++openedSize, determinedSize, true);
        }
    }

    void repeatShortAudit(int size, int determinedSize) {
        if ((shortSizes.get(size) || provisionalDigests.containsKey(size)) && size <= determinedSize) {
            openAudit(size, determinedSize, false);
        }
    }

    void finishAudit(Question.Audit audit, JobBatch batch, int determinedSize) {
        if (audit.isEarly() && batch.getCandidateCount() < batch.getTemplate().getSampleCount()) {
            shortSizes.set(audit.size());
        } else if (audit.isProvisional() && !shortSizes.get(audit.size())) {
            provisionalDigests.put(audit.size(), batch.getAuditDigest());
        } else if (audit.isEarly() && !shortSizes.get(audit.size()) && !store.isMesh()) {
            auditedVersions.put(audit.size(), batch.getTemplate().getLineageVersion());
        }
        repeatShortAudit(audit.size(), determinedSize);
    }

    /** Requests the runs of an {@code answer} to the audit of {@code size}, as the window has room for them. */
    void addRuns(JobAnswer answer, int size, int priority, int round) {
        List<Fault> faults = answer.getFaultIdsList().stream().map(Fault::parse).toList();
        for (int offset = 0; offset < answer.getRunsCount(); offset += RUNS_PER_BLOCK) {
            List<ProposedRun> runs =
                    answer.getRunsList().subList(offset, Math.min(answer.getRunsCount(), offset + RUNS_PER_BLOCK));
            blocks.add(new Block(
                    JobAnswer.newBuilder().addAllRuns(runs).build().toByteString(), faults, size, priority, round));
            addOpenCount(size, 1);
        }
        requestRuns();
    }

    /** Records that {@code experiment} has a result, and returns whether an audit has waited for it. */
    boolean removeRun(Experiment experiment) {
        Integer size = sizesByRun.remove(experiment);
        if (size != null) {
            addOpenCount(size, -1);
            requestRuns();
        }
        return size != null;
    }

    private void requestRuns() {
        int windowSize = Math.max(MIN_WINDOW_SIZE, WINDOW_SIZE_PER_WORKER * options.workerCount());
        while (!blocks.isEmpty() && sizesByRun.size() < windowSize) {
            Block block = blocks.remove();
            addOpenCount(block.size(), -1);
            for (ProposedRun proposed :
                    SolverCodec.parseMessage(JobAnswer.parser(), block.runs()).getRunsList()) {
                requestRun(FailureReporter.decodeExperiment(proposed, block.faults(), options), block);
            }
        }
    }

    private void requestRun(Experiment experiment, Block block) {
        if (context.getJudgement(experiment) != null) {
            return;
        }
        Integer formerSize = sizesByRun.get(experiment);
        if (formerSize != null) {
            addOpenCount(formerSize, -1);
        }
        addOpenCount(sizesByRun.merge(experiment, block.size(), Math::min), 1);
        context.requestExperiment(experiment, Purpose.AUDIT, block.priority(), block.round());
    }

    private void addOpenCount(int size, int difference) {
        openCountsBySize.merge(size, difference, (count, added) -> count + added == 0 ? null : count + added);
    }

    private void openAudit(int size, int determinedSize, boolean awaitsSlowRuns) {
        boolean isEarly = size > determinedSize;
        AuditExtension extension = size == options.maxFaults() ? context.chooseAuditExtension() : AuditExtension.NONE;
        // A list of every set is complete only once none of them reaches a hypothesis.
        shortSizes.set(size, isEarly && !extension.equals(AuditExtension.NONE));
        questions.askQuestion(new Question.Audit(
                size,
                isEarly,
                isEarly ? AuditExtension.NONE : extension,
                isEarly && awaitsSlowRuns,
                provisionalDigests.remove(size),
                Objects.requireNonNullElse(auditedVersions.remove(size), 0)));
    }
}
