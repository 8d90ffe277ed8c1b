package org.ldfi.solver.guarded;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.ldfi.model.Experiment;
import org.ldfi.solver.AuditExtension;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.StrategyContext;

/** Opens the audit of each size, and tracks its runs. Each method's {@code determinedSize} is the largest size in which no set reaches a hypothesis. */
final class Audits {
    private final SearchOptions options;
    private final StrategyContext context;
    private final OpenQuestions questions;
    private final Map<Experiment, Integer> sizesByRun = new HashMap<>();

    /** The sizes whose early audit found too few sets that derive success. They are audited again once they are determined. */
    private final BitSet shortSizes = new BitSet();

    /** The audits up to this size have been opened. */
    private int openedSize;

    Audits(SearchOptions options, StrategyContext context, OpenQuestions questions) {
        this.options = options;
        this.context = context;
        this.questions = questions;
    }

    /** Returns the largest size up to which every audit has its results. */
    int getAuditedSize() {
        int size = Math.min(openedSize, questions.getSmallestAuditSize() - 1);
        for (int runSize : sizesByRun.values()) {
            size = Math.min(size, runSize - 1);
        }
        return size;
    }

    /** Opens the audits up to {@code size} that have not been opened. */
    void openAudits(int size, int determinedSize) {
        while (openedSize < size) {
            openedSize++;
            openAudit(openedSize, determinedSize);
        }
    }

    void repeatShortAudit(int size, int determinedSize) {
        if (shortSizes.get(size) && size <= determinedSize) {
            openAudit(size, determinedSize);
        }
    }

    void finishAudit(Question.Audit audit, JobBatch batch, int determinedSize) {
        if (audit.isEarly() && batch.getCandidateCount() < batch.getTemplate().getSampleCount()) {
            shortSizes.set(audit.size());
            repeatShortAudit(audit.size(), determinedSize);
        }
    }

    void addRun(Experiment experiment, int size) {
        sizesByRun.merge(experiment, size, Math::min);
    }

    /** Records that {@code experiment} has a result, and returns whether an audit has waited for it. */
    boolean removeRun(Experiment experiment) {
        return sizesByRun.remove(experiment) != null;
    }

    private void openAudit(int size, int determinedSize) {
        boolean isEarly = size > determinedSize;
        AuditExtension extension = size == options.maxFaults() ? context.chooseAuditExtension() : AuditExtension.NONE;
        // A list of every set is complete only once none of them reaches a hypothesis.
        shortSizes.set(size, isEarly && !extension.equals(AuditExtension.NONE));
        questions.askQuestion(new Question.Audit(size, isEarly, isEarly ? AuditExtension.NONE : extension));
    }
}
