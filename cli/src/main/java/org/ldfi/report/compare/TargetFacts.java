package org.ldfi.report.compare;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.ldfi.report.store.PartKey;
import org.ldfi.report.trace.CallSite;
import org.ldfi.report.trace.TraceSource;

/**
 * What the profiles of a campaign need to know about its target.
 *
 * @param modelCalls the calls of a mesh; empty for another target
 * @param testedValues by attribute, the values that the conditions of a mesh list; empty for another target
 * @param emulator null unless the target is a mesh
 */
public record TargetFacts(
        PartKey part,
        List<CallSite> modelCalls,
        Map<String, Set<String>> testedValues,
        @Nullable Emulator emulator) {
    /** Opens a mesh for the duration of one action. */
    public interface Emulator {
        <T> T useSource(Function<TraceSource, T> action);
    }

    boolean isEmulated() {
        return emulator != null;
    }
}
