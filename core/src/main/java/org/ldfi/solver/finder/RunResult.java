package org.ldfi.solver.finder;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.ldfi.model.Cause;
import org.ldfi.model.Experiment;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Judgement;
import org.ldfi.model.Outcome;
import org.ldfi.solver.proto.FinderObservation;

/** The result of one run. The observation is empty if the experiment had run before. */
record RunResult(Experiment experiment, Judgement judgement, FinderObservation observation, int round) {
    /** A subset may lack the fault that leads to the call of another. It then has the runs of a smaller set. */
    boolean hasPassed() {
        return judgement.outcome() == Outcome.PASS || judgement.hasUnreachedFault();
    }

    Cause getCause() {
        return Objects.requireNonNull(judgement.cause());
    }

    List<Fault> listFaults(List<Integer> indexes) {
        return indexes.stream().map(experiment.faults().faults()::get).toList();
    }

    FaultSet getFaultSet(List<Integer> indexes) {
        return new FaultSet(listFaults(indexes));
    }

    /** Returns {@code faults} with the likeliest cause first. Those that the trace does not rank stay in order, last. */
    List<Fault> rankFaults(List<Fault> faults) {
        Set<Fault> ranked = new LinkedHashSet<>(listFaults(observation.getRankedFaultsList()));
        ranked.retainAll(Set.copyOf(faults));
        ranked.addAll(faults);
        return List.copyOf(ranked);
    }
}
