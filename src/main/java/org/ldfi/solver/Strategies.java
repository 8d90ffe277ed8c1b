package org.ldfi.solver;

import org.ldfi.solver.wholerun.WholeRunStrategy;
import org.ldfi.solver.wholerun.WholeRunWorker;

/** Creates both halves of the strategy that a search mode names. */
final class Strategies {
    private Strategies() {}

    static Strategy createStrategy(SearchOptions options, StrategyContext context) {
        return new WholeRunStrategy(options, context, true);
    }

    static StrategyWorker createWorker(SearchOptions options) {
        return new WholeRunWorker(options);
    }
}
