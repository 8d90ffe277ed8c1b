package org.ldfi.solver.guarded;

import java.io.PrintWriter;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.ldfi.model.Fault;

/**
 * The formula "no alternative derives success", in conjunctive normal form. Its minimal solutions, projected on the
 * faults, are the minimal failing sets.
 *
 * @param faults the fault of each variable, from 1 on; the remaining variables count the faults that are on
 */
public record Formula(List<Fault> faults, int variableCount, List<int[]> clauses) {
    /** Returns the formula whose solutions also have each of {@code given}. Those take the first variables. */
    public Formula withGivenFaults(List<Fault> given) {
        int offset = given.size();
        return new Formula(
                Stream.concat(given.stream(), faults.stream()).toList(),
                variableCount + offset,
                Stream.concat(
                                IntStream.rangeClosed(1, offset).mapToObj(variable -> new int[] {variable}),
                                clauses.stream()
                                        .map(clause -> Arrays.stream(clause)
                                                .map(literal -> literal + Integer.signum(literal) * offset)
                                                .toArray()))
                        .toList());
    }

    /** Writes DIMACS, in which each line {@code c var NUMBER ID} maps a variable to its fault. */
    public void writeDimacs(PrintWriter out) {
        for (int index = 0; index < faults.size(); index++) {
            out.print("c var " + (index + 1) + " " + faults.get(index).getId().replaceAll("\\R", " ") + "\n");
        }
        out.print("p cnf " + variableCount + " " + clauses.size() + "\n");
        for (int[] clause : clauses) {
            StringBuilder line = new StringBuilder();
            Arrays.stream(clause).forEach(literal -> line.append(literal).append(' '));
            out.print(line.append("0\n"));
        }
    }
}
