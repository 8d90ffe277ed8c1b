package org.ldfi.differential;

import com.google.protobuf.ByteString;
import java.util.List;
import org.ldfi.model.Experiment;
import org.ldfi.model.Interner;
import org.ldfi.solver.CountedExperiment;
import org.ldfi.solver.Purpose;
import org.ldfi.solver.Search;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.SearchWorker;

/** Gives a campaign a finished search as its baseline, without an output directory. */
public final class BaselineCampaigns {
    private BaselineCampaigns() {}

    /** Returns the options of {@code baseline}, with its experiments and its lineage as the warm start. */
    public static SearchOptions createWarmOptions(Search baseline) {
        SearchOptions options = baseline.getOptions();
        List<CountedExperiment> counted = baseline.streamExperiments(0).toList();
        Interner<Experiment> guesses = new Interner<>();
        counted.stream()
                .filter(run -> run.purpose() != Purpose.AUDIT && run.purpose() != Purpose.PROBE)
                .forEach(run -> guesses.internValue(run.experiment()));
        ByteString lineage = SearchWorker.inspectLineage(options, baseline.getDeltas(0, baseline.getLineageVersion()))
                .flatMap(inspector -> inspector.exportLineage(
                        index -> guesses.findId(counted.get(index).experiment()),
                        index -> guesses.internValue(options.warmStart().get(index))))
                .orElse(null);
        return options.withWarmStart(List.copyOf(guesses.getValues()), List.of(), lineage);
    }
}
