package org.ldfi.report.compare;

import java.util.List;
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
}
