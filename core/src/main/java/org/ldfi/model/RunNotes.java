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
 * @param hasUnreachedFault whether the only {@code flakiness} is that the runs, which all passed, did not reach one of the faults
 * @param exchanges the client's steps in order, and then the attempts of the answer's trace. A judgement keeps none
 */
public record RunNotes(
        List<Remark> remarks,
        List<Fault> otherPoints,
        @Nullable String flakiness,
        boolean hasUnreachedFault,
        List<Exchange> exchanges) {
    /** Starts the notice that lists services without a fault. */
    public static final String UNTESTED_PREFIX = "not tested: ";

    /** The number of a refused attempt. No proxy sees one, so it is inferred, and the others are numbered without it. */
    public static final String REFUSED_SUFFIX = "@0";

    /** The evidence digest of every answer with notes, since times and routing differ between runs. */
    public static final long EVIDENCE_DIGEST = 1;

    public static final RunNotes NONE = new RunNotes(List.of(), List.of(), null);

    public RunNotes(List<Remark> remarks, List<Fault> otherPoints, @Nullable String flakiness) {
        this(remarks, otherPoints, flakiness, false, List.of());
    }

    public boolean hasGap() {
        return remarks.stream().anyMatch(remark -> remark.kind() == Remark.Kind.GAP);
    }

    public RunNotes withExchanges(List<Exchange> newExchanges) {
        return new RunNotes(remarks, otherPoints, flakiness, hasUnreachedFault, newExchanges);
    }

    public RunNotes withRemarks(List<Remark> newRemarks) {
        return new RunNotes(newRemarks, otherPoints, flakiness, hasUnreachedFault, exchanges);
    }

    /** Returns the part that a {@link Judgement} keeps. */
    public RunNotes withoutTrace() {
        return new RunNotes(remarks, List.of(), flakiness, hasUnreachedFault, List.of());
    }

    /**
     * One statement for the verdict.
     *
     * @param untestedService empty, or a service for which {@code text} explains why it got no fault. Such a remark is
     *     dropped as soon as an experiment injects a fault into that service
     */
    public record Remark(Kind kind, String untestedService, String text) {
        /** What {@code text} means. The names are stored. */
        public enum Kind {
            NOTICE,
            UNTESTED_SERVICE,
            /** An open coverage gap of a target that has no campaign to log it. */
            GAP,
            /** Two call names, of which the second has received the faults of the first. */
            ALIAS,
            /** The names of calls that one handler made in one run. */
            SIMILAR_CALLS
        }

        public Remark(String untestedService, String text) {
            this(untestedService.isEmpty() ? Kind.NOTICE : Kind.UNTESTED_SERVICE, untestedService, text);
        }

        public static Remark of(Kind kind, String text) {
            return new Remark(kind, "", text);
        }
    }
}
