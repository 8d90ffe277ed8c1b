package org.ldfi.solver.guarded;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.ldfi.model.Fault;

/**
 * The formula "no alternative derives success", in conjunctive normal form. Its minimal solutions, projected on the
 * faults, are the minimal failing sets.
 *
 * @param faults the fault of each variable, from 1 on; the remaining variables are auxiliary
 */
public record Formula(List<Fault> faults, int variableCount, List<int[]> clauses) {
    /** Returns this formula without its solutions of more than {@code maxFaults} faults or {@code maxCrashes} crashes. */
    Formula limitFaults(int maxFaults, int maxCrashes) {
        List<int[]> limited = new ArrayList<>(clauses);
        int[] all = IntStream.rangeClosed(1, faults.size()).toArray();
        int[] crashes = Arrays.stream(all)
                .filter(variable -> faults.get(variable - 1).kind().isCrash())
                .toArray();
        int count = limitCount(limited, all, maxFaults, variableCount);
        return new Formula(
                faults, maxCrashes < maxFaults ? limitCount(limited, crashes, maxCrashes, count) : count, limited);
    }

    /**
     * Adds a sequential counter that lets at most {@code limit} of {@code inputs} be on, and returns the new number of
     * variables. The variable {@code base + index * limit + count} is on if more than {@code count} inputs up to
     * {@code index} are.
     */
    private static int limitCount(List<int[]> clauses, int[] inputs, int limit, int variableCount) {
        int base = variableCount + 1;
        for (int index = 0; index < inputs.length; index++) {
            int input = inputs[index];
            int current = base + index * limit;
            clauses.add(limit == 0 ? new int[] {-input} : new int[] {-input, current});
            for (int count = 0; count < limit && index > 0; count++) {
                int previous = current - limit + count;
                clauses.add(new int[] {-previous, current + count});
                clauses.add(
                        count + 1 < limit
                                ? new int[] {-input, -previous, current + count + 1}
                                : new int[] {-input, -previous});
            }
        }
        return variableCount + inputs.length * limit;
    }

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
