package org.ldfi.solver;

/** Creates both halves of the strategy that a search mode names. */
final class Strategies {
    private Strategies() {}

    static Strategy createStrategy(SearchOptions options, StrategyContext context) {
        return createWholeRunStrategy(options, context);
    }

    static StrategyWorker createWorker(SearchOptions options) {
        return createWholeRunWorker(options);
    }

    static Strategy createWholeRunStrategy(SearchOptions options, StrategyContext context) {
        throw new UnsupportedOperationException("the whole-run strategy is not implemented yet");
    }

    static StrategyWorker createWholeRunWorker(SearchOptions options) {
        throw new UnsupportedOperationException("the whole-run strategy is not implemented yet");
    }
}
