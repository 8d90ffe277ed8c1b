package org.ldfi.report.compare;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.InjectionPoints;
import org.ldfi.model.Experiment;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultKind;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Judgement;
import org.ldfi.model.Outcome;
import org.ldfi.model.RunNotes;
import org.ldfi.report.compare.Comparison.Rerun;
import org.ldfi.report.trace.RunNode;
import org.ldfi.report.trace.Trace;
import org.ldfi.report.trace.TraceSource;

/**
 * Reruns experiments on this machine.
 *
 * @param targetVersion the version that the campaign pins, if any. An answer of another version does not count
 */
public record TraceRerunner(TraceSource source, @Nullable String targetVersion) implements Rerunner {
    @Override
    public List<Rerun> rerunExperiments(List<Experiment> experiments) {
        return source.mapTraces(experiments, this::judgeTrace).stream()
                .flatMap(Optional::stream)
                .toList();
    }

    private Optional<Rerun> judgeTrace(Trace trace) {
        Experiment experiment = trace.experiment();
        if (trace.hasInvalidRequest()) {
            return Optional.of(Rerun.ofProblem(experiment, trace.problem()));
        }
        Judgement judgement = trace.judgement();
        if (judgement != null && judgement.hasUnreachedFault()) {
            return Optional.of(new Rerun(experiment, "", false, "", "", null));
        }
        boolean hasFaults = experiment.faults().size() > 0;
        if (judgement == null || !(trace.isTargetFailure() ? hasFaults : isAnswer(judgement))) {
            return Optional.empty();
        }
        // A failure counts if it repeats, and the request passes without the faults. Real services check both
        // themselves.
        if (!trace.hasPassed() && !judgement.isRealTime()) {
            if (hasFaults) {
                Trace control =
                        source.fetcher().apply(new Experiment(experiment.seed(), experiment.request(), FaultSet.EMPTY));
                Optional<Rerun> controlRerun = judgeTrace(control);
                if (controlRerun.isEmpty() || !control.hasPassed()) {
                    return controlRerun;
                }
            }
            if (!repeatsFailure(trace, judgement)) {
                return Optional.empty();
            }
        }
        return Optional.of(Rerun.of(
                trace.experiment(),
                judgement,
                trace.experiment().faults().faults().stream()
                        .allMatch(fault -> reachesFault(trace, judgement, fault))));
    }

    /** No proxy sees a refused connection, so a crash of a real instance is reached if the run without it calls that instance. */
    private boolean reachesFault(Trace trace, Judgement judgement, Fault fault) {
        RunNode root = trace.root();
        if (root != null && root.collectFaults().contains(fault)) {
            return true;
        }
        if (!trace.hasPassed()
                || !judgement.isRealTime()
                || (fault.kind() != FaultKind.CRASH && fault.kind() != FaultKind.OUTAGE)) {
            return false;
        }
        Experiment experiment = trace.experiment();
        RunNode control = source.fetcher()
                .apply(new Experiment(
                        experiment.seed(),
                        experiment.request(),
                        experiment.faults().without(fault)))
                .root();
        return control != null
                && !InjectionPoints.collectPoints(control.span(), fault::equals).isEmpty();
    }

    private boolean repeatsFailure(Trace trace, Judgement judgement) {
        Trace repeat = source.fetcher().apply(trace.experiment());
        Judgement second = repeat.judgement();
        return trace.isTargetFailure()
                ? repeat.isTargetFailure()
                : second != null && isAnswer(second) && Objects.equals(second.cause(), judgement.cause());
    }

    private boolean isAnswer(Judgement judgement) {
        RunNotes notes = Objects.requireNonNullElse(judgement.notes(), RunNotes.NONE);
        return (targetVersion == null || targetVersion.equals(judgement.targetVersion()))
                && judgement.nondeterminism() == null
                && notes.flakiness() == null
                && !(notes.hasGap() && judgement.outcome() == Outcome.PASS);
    }
}
