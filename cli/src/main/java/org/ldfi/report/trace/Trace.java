package org.ldfi.report.trace;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.CheckedEvidence;
import org.ldfi.lineage.EvidenceChecker;
import org.ldfi.lineage.ExitCauses;
import org.ldfi.model.Cause;
import org.ldfi.model.Evidence;
import org.ldfi.model.Exchange;
import org.ldfi.model.Experiment;
import org.ldfi.model.Judgement;
import org.ldfi.model.Outcome;
import org.ldfi.model.RunNotes;
import org.ldfi.model.Target;
import org.ldfi.model.TargetException;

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
    private static final String NO_ANSWER = "the target gave no answer";
    private static final String INVALID_REQUEST = "its request is not valid for the target";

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

    /** Runs {@code experiment}. It throws only for a failure of the harness; that of the target is a judgement. */
    public static Trace runExperiment(Target target, Experiment experiment) throws TargetException {
        try {
            return of(experiment, target.run(experiment));
        } catch (TargetException e) {
            if (e.isInfrastructureFailure()) {
                throw e;
            }
            Judgement judgement = EvidenceChecker.judgeTargetFailure(Objects.toString(e.getMessage()));
            Cause cause = ExitCauses.addFaults(Objects.requireNonNull(judgement.cause()), experiment.faults());
            return new Trace(experiment, judgement.withCause(cause), null, NO_ANSWER);
        }
    }

    /** Returns whether the target exited, timed out or answered with something that does not parse. */
    public boolean isTargetFailure() {
        return problem.equals(NO_ANSWER);
    }

    public boolean hasInvalidRequest() {
        return problem.startsWith(INVALID_REQUEST);
    }

    public boolean hasPassed() {
        return judgement != null && judgement.outcome() == Outcome.PASS;
    }

    static Trace ofInvalidRequest(Experiment experiment, String reason) {
        return ofProblem(experiment, INVALID_REQUEST + " (" + reason + ")");
    }

    public static Trace ofProblem(Experiment experiment, String problem) {
        return new Trace(experiment, null, null, problem);
    }
}
