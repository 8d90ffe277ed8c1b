package org.ldfi.report.compare;

import java.util.List;
import java.util.function.Function;
import org.ldfi.model.CounterNameCheck;
import org.ldfi.model.Experiment;
import org.ldfi.report.compare.Comparison.Rerun;

/** Runs the experiments of a baseline's findings on the target of a later campaign. */
@FunctionalInterface
public interface Rerunner {
    /**
     * Returns the reruns that gave an answer. The failure of a subset of an experiment's faults is an answer for that
     * experiment.
     */
    List<Rerun> rerunExperiments(List<Experiment> experiments);

    /**
     * Searches all fault sets for the seed and request of each experiment, up to its size. Returns the experiments of the findings,
     * and {@link Rerun#ofCompleteSearch} for each search that finished. By default, none can run.
     */
    default List<Rerun> searchScopes(List<Experiment> experiments) {
        return List.of();
    }

    /** Returns whether an open gap of {@code kind} voids a pass. The campaign has checked the counters' names, which a few runs cannot. */
    static boolean isWithholdingGap(String kind) {
        return !kind.equals(CounterNameCheck.GAP_KIND);
    }

    static Rerunner of(Rerunner rerunner, Function<List<Experiment>, List<Rerun>> searcher) {
        return new Rerunner() {
            @Override
            public List<Rerun> rerunExperiments(List<Experiment> experiments) {
                return rerunner.rerunExperiments(experiments);
            }

            @Override
            public List<Rerun> searchScopes(List<Experiment> experiments) {
                return searcher.apply(experiments);
            }
        };
    }
}
