package org.ldfi.benchmarks;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.ldfi.differential.DifferentialCase;
import org.ldfi.differential.DifferentialCase.Summary;
import org.ldfi.differential.Lie;
import org.ldfi.differential.Opacity;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Compares the search with the oracle on any number of seeded cases. */
@Command(name = "DifferentialRun", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class DifferentialRun implements Callable<Integer> {
    @Option(names = "--first-seed")
    private long firstSeed;

    @Option(names = "--count", description = "With 1, a failure prints its mesh and stack trace.")
    private int caseCount = 100_000;

    @Option(names = "--threads")
    private int threadCount = Runtime.getRuntime().availableProcessors();

    @Option(names = "--opacity", description = "Overrides each case's own: ${COMPLETION-CANDIDATES}.")
    private Opacity opacity;

    @Option(names = "--lie", description = "Makes the target break a promise: ${COMPLETION-CANDIDATES}.")
    private Lie lie;

    @Option(names = "--max-failures", description = "Skips the remaining cases after this many failures.")
    private int maxFailures = 20;

    private final AtomicInteger failureCount = new AtomicInteger();

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new DifferentialRun())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(arguments));
    }

    @Override
    public Integer call() throws InterruptedException, ExecutionException {
        long startNanos = System.nanoTime();
        List<Summary> summaries = new ForkJoinPool(threadCount)
                .submit(() -> LongStream.range(firstSeed, firstSeed + caseCount)
                        .parallel()
                        .filter(seed -> failureCount.get() < maxFailures)
                        .mapToObj(this::checkSeed)
                        .filter(Objects::nonNull)
                        .toList())
                .get();
        System.out.printf(
                "%d cases agree, %d differ, %d had a notice, %d fell back to whole-run; %d failing sets; %d experiments, the oracle %d; %.1f s%n",
                summaries.size(),
                failureCount.get(),
                summaries.stream().filter(Summary::hasNotice).count(),
                summaries.stream().filter(Summary::fellBack).count(),
                sumField(summaries, Summary::failingSetCount),
                sumField(summaries, Summary::experimentCount),
                sumField(summaries, Summary::oracleExperimentCount),
                (System.nanoTime() - startNanos) / 1e9);
        return failureCount.get() == 0 ? 0 : 1;
    }

    private Summary checkSeed(long seed) {
        DifferentialCase generated = DifferentialCase.generateCase(seed);
        DifferentialCase differentialCase = opacity == null ? generated : generated.withOpacity(opacity);
        try {
            return lie == null ? differentialCase.checkCase() : differentialCase.checkLie(lie);
        } catch (RuntimeException | AssertionError | StackOverflowError failure) {
            failureCount.incrementAndGet();
            String message = failure.toString().replaceAll("\\s+", " ");
            System.out.printf(
                    "seed %d (%s, %s): %.700s%n",
                    seed, differentialCase.options().mode(), differentialCase.opacity(), message);
            if (caseCount == 1) {
                System.out.println(differentialCase.describeCase());
                failure.printStackTrace(System.out);
            }
            return null;
        }
    }

    private static long sumField(List<Summary> summaries, ToLongFunction<Summary> field) {
        return summaries.stream().mapToLong(field).sum();
    }
}
