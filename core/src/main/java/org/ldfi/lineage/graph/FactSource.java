package org.ldfi.lineage.graph;

import java.util.List;

/**
 * What an alternative or a route rests on.
 *
 * @param services those whose code and configuration decide it; the client is the empty name
 * @param stateKey the state that a run of this campaign has shown it in, or {@link #REUSED}
 * @param guessIndex for a reused fact, the index of an experiment of the warm start that shows it; otherwise -1
 */
public record FactSource(List<String> services, long stateKey, int guessIndex) {
    /** The {@code stateKey} of a fact from the baseline. */
    public static final long REUSED = 0;

    static FactSource ofState(State state, List<String> services) {
        return new FactSource(services, state.key, -1);
    }
}
