package org.ldfi.benchmarks;

import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.ldfi.solver.Search;
import org.ldfi.solver.inferred.InferredCase;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Compares the inferred search with the oracle on seeded random systems, and prints one line for each. */
@Command(name = "InferenceRun", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class InferenceRun implements Callable<Integer> {
    private static final String DIFFERENT = "DIFFERENT";

    @Option(names = "--first-seed")
    private long firstSeed;

    @Option(names = "--count", description = "With 1, a failure prints its system and stack trace.")
    private int caseCount = 5000;

    @Option(names = "--programs", description = "Random programs in place of hostile meshes.")
    private boolean usesPrograms;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new InferenceRun()).execute(arguments));
    }

    @Override
    public Integer call() {
        Map<String, Long> counts = LongStream.range(firstSeed, firstSeed + caseCount)
                .mapToObj(this::checkSeed)
                .collect(Collectors.groupingBy(outcome -> outcome, TreeMap::new, Collectors.counting()));
        System.out.println(counts);
        return counts.containsKey(DIFFERENT) ? 1 : 0;
    }

    private String checkSeed(long seed) {
        try {
            Search search = (usesPrograms ? InferredCase.generatePrograms(seed) : InferredCase.generateMesh(seed))
                    .checkSearch();
            String outcome = search.getStatus() + " " + search.getMode();
            System.out.printf(
                    "seed %d: %s, %d experiments %s%n",
                    seed, outcome, search.getExperimentCount(), search.getNotices());
            return outcome;
        } catch (AssertionError failure) {
            System.out.printf("seed %d: %s, %s%n", seed, DIFFERENT, failure.getCause());
            if (caseCount == 1) {
                failure.printStackTrace(System.out);
            }
            return DIFFERENT;
        }
    }
}
