package org.ldfi.model;

/** The reasons for which a {@link CoverageGap} may be closed. */
public sealed interface GapClosure {
    /** A run of {@code experiment} has failed, and explains the gap. That contradicts each pass that began without this closure. */
    record Finding(Experiment experiment) implements GapClosure {}

    /** The test with {@code name} has covered what the gap left untested. */
    record FurtherTest(String name) implements GapClosure {}

    /** A run has shown that there is no such gap. A worker that has not seen that run cannot open it again. */
    record Refutation() implements GapClosure {}

    /** The user accepts the gap for {@code reason}. The verdict states both, and the gap cannot be opened again. */
    record Waiver(String reason) implements GapClosure {}
}
