package org.ldfi.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a target that runs in real time adds to an answer. Such a target repeats each experiment itself, and its traces
 * vary in times and routing, so two of its answers need to agree only on the outcome.
 *
 * @param remarks what the verdict must tell the user
 * @param otherPoints the injection points that other runs of the experiment reached and the answer's trace does not
 * @param flakiness set if the outcome kept varying: how it varied. The fault set is then neither a finding nor a pass
 * @param exchanges the client's steps in order, and then the attempts of the answer's trace. A judgement keeps none
 */
public record RunNotes(
        List<Remark> remarks,
        List<Fault> otherPoints,
        @Nullable String flakiness,
        List<Exchange> exchanges) {
    /** Starts the notice that lists services without a fault. */
    public static final String UNTESTED_PREFIX = "not tested: ";

    /** Starts a remark about work that a target has seen and could not test. No size above 0 is then complete. */
    public static final String GAP_PREFIX = "coverage gap: ";

    /** Ends the {@code flakiness} of a set whose runs all passed, and did not reach one of its faults. */
    public static final String UNREACHED_SUFFIX = " did not fire, since no run made its call";

    /** The number of a refused attempt. No proxy sees one, so it is inferred, and the others are numbered without it. */
    public static final String REFUSED_SUFFIX = "@0";

    /** The evidence digest of every answer with notes, since times and routing differ between runs. */
    public static final long EVIDENCE_DIGEST = 1;

    public static final RunNotes NONE = new RunNotes(List.of(), List.of(), null);

    public RunNotes(List<Remark> remarks, List<Fault> otherPoints, @Nullable String flakiness) {
        this(remarks, otherPoints, flakiness, List.of());
    }

    public RunNotes withExchanges(List<Exchange> newExchanges) {
        return new RunNotes(remarks, otherPoints, flakiness, newExchanges);
    }

    /**
     * One statement for the verdict.
     *
     * @param untestedService empty, or a service for which {@code text} explains why it got no fault. Such a remark is
     *     dropped as soon as an experiment injects a fault into that service
     */
    public record Remark(String untestedService, String text) {}
}
