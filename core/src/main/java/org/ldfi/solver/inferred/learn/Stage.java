package org.ldfi.solver.inferred.learn;

/** One concern of the learner. A stage gets its turn only when no earlier stage has a query. */
interface Stage {
    /** Adds the queries that are still needed, given all that is known now. */
    void planQueries(Round round);
}
