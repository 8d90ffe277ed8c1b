package org.ldfi.api;

import java.util.List;
import org.ldfi.solver.Finding;
import org.ldfi.solver.diagram.FailingSetDiagram;

/**
 * The result of a {@link LocalCampaign}.
 *
 * @param findings one for each cause, smallest fault set first. An incomplete campaign may have some too
 * @param failingSets the minimal failing sets of all findings
 * @param notices why the campaign is incomplete, and whatever else qualifies the verdict
 */
public record LocalResult(
        Verdict verdict,
        List<Finding> findings,
        FailingSetDiagram failingSets,
        long experimentCount,
        List<String> notices) {
    /** The answer for the campaign's whole scope. */
    public enum Verdict {
        NO_BUG,
        BUGS_FOUND,
        INCOMPLETE
    }
}
