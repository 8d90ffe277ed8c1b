package org.ldfi.report.compare;

import java.util.Optional;
import java.util.function.Predicate;
import org.ldfi.model.Experiment;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultSet;
import org.ldfi.report.store.CampaignResult;
import org.ldfi.report.store.StopReason;
import org.ldfi.solver.SearchOptions;

/** Decides whether a campaign's list of minimal failing sets is known to be complete for an experiment. */
final class Coverage {
    private final CampaignResult result;
    private final SearchOptions options;
    private final Predicate<Fault> isInScope;

    Coverage(CampaignResult result, SearchOptions options) {
        this.result = result;
        this.options = options;
        this.isInScope = options.filter().toPredicate();
    }

    /** Returns why the campaign does not cover {@code experiment}, as a clause, or nothing if it does. */
    Optional<String> findGap(Experiment experiment) {
        Optional<String> gap = findExclusion(experiment.faults()).or(() -> findSizeGap(experiment.faults()));
        if (gap.isPresent()) {
            return gap;
        }
        if (!options.seeds().contains(experiment.seed())) {
            return Optional.of("it did not use seed " + experiment.seed());
        }
        return options.requests().contains(experiment.request())
                ? Optional.empty()
                : Optional.of("its sample lacks the finding's request");
    }

    /** Returns whether the campaign's options allow each of {@code faults}. Unlike {@link #findExclusion}, it holds for subsets too. */
    boolean canInject(FaultSet faults) {
        return findExclusion(faults.withAll(FaultSet.parse(options.filter().given())))
                .isEmpty();
    }

    /** Returns the size of {@code faults} without the given ones. */
    int countFaults(FaultSet faults) {
        return options.filter().removeGivenFaults(faults).size();
    }

    /** Returns why the campaign's options forbid injecting {@code faults}. */
    Optional<String> findExclusion(FaultSet runFaults) {
        if (!runFaults.getIds().containsAll(options.filter().given())) {
            return Optional.of(
                    "each of its runs has " + String.join(" ", options.filter().given()));
        }
        FaultSet faults = options.filter().removeGivenFaults(runFaults);
        if (options.maxCrashes() < options.maxFaults() && faults.countCrashes() > options.maxCrashes()) {
            return Optional.of("its crash limit is " + options.maxCrashes());
        }
        return faults.faults().stream()
                .filter(isInScope.negate())
                .findFirst()
                .map(fault -> "its filters exclude " + fault.getId());
    }

    Optional<String> findSizeGap(FaultSet faults) {
        if (result.stopReason() == StopReason.NONDETERMINISTIC) {
            return Optional.of("its target was nondeterministic");
        }
        Integer completeSize = result.completeUpTo();
        if (completeSize == null) {
            return Optional.of("it is not complete at any size");
        }
        return completeSize < options.filter().removeGivenFaults(faults).size()
                ? Optional.of("it is complete only up to size " + completeSize)
                : Optional.empty();
    }
}
