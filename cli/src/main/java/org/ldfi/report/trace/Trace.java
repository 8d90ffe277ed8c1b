package org.ldfi.report.trace;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.CheckedEvidence;
import org.ldfi.lineage.EvidenceChecker;
import org.ldfi.model.Evidence;
import org.ldfi.model.Exchange;
import org.ldfi.model.Experiment;
import org.ldfi.model.Judgement;
import org.ldfi.model.Outcome;
import org.ldfi.model.RunNotes;

/**
 * The outcome of asking for one experiment's full trace.
 *
 * @param judgement null if the experiment did not run or the target gave no answer
 * @param root null also if the evidence has no root span
 * @param problem why {@code root} is null, as a clause
 * @param exchanges the requests and responses of real services; otherwise empty
 */
public record Trace(
        Experiment experiment,
        @Nullable Judgement judgement,
        @Nullable RunNode root,
        String problem,
        List<Exchange> exchanges) {
    public Trace(Experiment experiment, @Nullable Judgement judgement, @Nullable RunNode root, String problem) {
        this(experiment, judgement, root, problem, List.of());
    }

    public static Trace of(Experiment experiment, Evidence evidence) {
        CheckedEvidence checked = EvidenceChecker.checkEvidence(experiment, evidence);
        return checked.root() == null
                ? new Trace(experiment, checked.judgement(), null, "the evidence has no span tree")
                : new Trace(
                        experiment,
                        checked.judgement(),
                        RunNode.build(checked.root(), experiment.faults()),
                        "",
                        Objects.requireNonNullElse(evidence.notes(), RunNotes.NONE)
                                .exchanges());
    }

    public boolean hasPassed() {
        return judgement != null && judgement.outcome() == Outcome.PASS;
    }

    public static Trace ofProblem(Experiment experiment, String problem) {
        return new Trace(experiment, null, null, problem);
    }
}
