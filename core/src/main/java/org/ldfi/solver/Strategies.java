package org.ldfi.solver;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.ldfi.solver.guarded.GuardedStrategy;
import org.ldfi.solver.guarded.GuardedWorker;
import org.ldfi.solver.inferred.InferredStrategy;
import org.ldfi.solver.inferred.InferredWorker;
import org.ldfi.solver.wholerun.WholeRunStrategy;
import org.ldfi.solver.wholerun.WholeRunWorker;

/** Creates both halves of the strategy that a search mode names. */
final class Strategies {
    /** Creates the coordinator's half. {@code profile} is null until the target has shown it. */
    interface Factory {
        Strategy createStrategy(
                SearchPlanner.Choice choice,
                SearchOptions options,
                @Nullable TargetProfile profile,
                StrategyContext context);
    }

    private Strategies() {}

    static Strategy createStrategy(
            SearchPlanner.Choice choice,
            SearchOptions options,
            @Nullable TargetProfile profile,
            StrategyContext context) {
        return switch (choice.mode()) {
            case GUARDED -> new GuardedStrategy(options, context);
            case WHOLE_RUN ->
                new WholeRunStrategy(options, context, choice.trustsAttributes(), choice.precedesInference());
            case INFERRED -> new InferredStrategy(options, Objects.requireNonNull(profile), context);
        };
    }

    static StrategyWorker createWorker(SearchOptions.Mode mode, SearchOptions options) {
        return switch (mode) {
            case GUARDED -> new GuardedWorker(options);
            case WHOLE_RUN -> new WholeRunWorker(options);
            case INFERRED -> new InferredWorker(options);
        };
    }
}
