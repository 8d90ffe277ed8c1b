package org.ldfi.solver.guarded.family;

import java.util.List;
import org.ldfi.model.Cause;

/** What is known about all sets of a family, for some of its classes. */
sealed interface Decision {
    /** No set reaches the goal of the search. */
    record Pass() implements Decision {}

    /** No set reaches the goal, unless it also reaches a hypothesis that has a witness. Some may do the latter. */
    record Deferral() implements Decision {}

    /** Every set is minimal and fails with {@code cause}, for the classes whose attributes allow its faults to be reached. */
    record Failure(Cause cause) implements Decision {}

    /** Many sets fail, and {@code parts} separate them from the others. The parts have the classes of the whole family. */
    record Division(List<Family> parts) implements Decision {}

    /** Some sets may pass and others reach the goal. */
    record Undecided(Analysis analysis) implements Decision {}

    /** Every set fails, but perhaps not with one cause. See {@link CauseFinder.Outcome}. */
    record VariousCauses(Analysis analysis, CauseFinder.Outcome outcome) implements Decision {}
}
