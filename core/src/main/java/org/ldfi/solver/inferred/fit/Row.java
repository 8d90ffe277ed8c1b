package org.ldfi.solver.inferred.fit;

import org.ldfi.model.Invocation;
import org.ldfi.solver.inferred.model.Trace;

/** An isolated execution of a handler, all of whose attempts had stubs and all of whose counter tests were forced. */
public record Row(Invocation invocation, Trace trace) {
    public Row withTrace(Trace newTrace) {
        return new Row(invocation, newTrace);
    }
}
