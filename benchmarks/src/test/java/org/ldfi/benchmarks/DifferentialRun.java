package org.ldfi.benchmarks;

import java.util.Arrays;
import java.util.Collections;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToLongFunction;
import org.ldfi.differential.DifferentialCase;
import org.ldfi.differential.DifferentialCase.Summary;
import org.ldfi.differential.JobLimits;
import org.ldfi.differential.Opacity;
import org.ldfi.differential.PromiseViolation;
import org.ldfi.solver.SearchOptions;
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

    @Option(names = "--family", description = "The kind of case: ${COMPLETION-CANDIDATES}.")
    private Family family = Family.DEFAULT;

    @Option(names = "--search", description = "Overrides each case's own: ${COMPLETION-CANDIDATES}.")
    private SearchOptions.Mode mode;

    @Option(names = "--violation", description = "Makes the target break a promise: ${COMPLETION-CANDIDATES}.")
    private PromiseViolation violation;

    @Option(names = "--max-failures", description = "Skips the remaining cases after this many failures.")
    private int maxFailures = 20;

    @Option(names = "--timeout-seconds", description = "A case that takes longer is a failure.")
    private int timeoutSeconds = 300;

    private final AtomicInteger failureCount = new AtomicInteger();

    /** The generators of cases. */
    enum Family {
        DEFAULT,
        /** With races and the fault kinds that are not defaults. */
        EXTENDED,
        COUNTERS,
        WRITES,
        MANY_CLASSES,
        MANY_SETS,
        MID_RUN_CRASHES,
        TELEMETRY,
        VERSION_2;

        DifferentialCase generateCase(long seed) {
            return switch (this) {
                case DEFAULT -> DifferentialCase.generateCase(seed);
                case EXTENDED -> DifferentialCase.generateExtendedCase(seed);
                case MANY_CLASSES -> DifferentialCase.generateManyClassCase(seed);
                case MANY_SETS -> DifferentialCase.generateManySetCase(seed);
                case TELEMETRY -> DifferentialCase.generateTelemetryCase(seed);
                case WRITES -> DifferentialCase.generateWriteCase(seed);
                case COUNTERS -> DifferentialCase.generateCounterCase(seed);
                case VERSION_2 -> DifferentialCase.generateVersion2Case(seed);
                case MID_RUN_CRASHES -> DifferentialCase.generateMidRunCrashCase(seed);
            };
        }
    }

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new DifferentialRun())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(arguments));
    }

    @Override
    public Integer call() throws InterruptedException, ExecutionException {
        long startNanos = System.nanoTime();
        AtomicLong nextSeed = new AtomicLong(firstSeed);
        Queue<Summary> summaries = new ConcurrentLinkedQueue<>();
        Callable<Void> checkSeeds = () -> {
            for (long seed = nextSeed.getAndIncrement();
                    seed < firstSeed + caseCount && failureCount.get() < maxFailures;
                    seed = nextSeed.getAndIncrement()) {
                checkSeed(seed).ifPresent(summaries::add);
            }
            return null;
        };
        for (Future<Void> future :
                Executors.newCachedThreadPool().invokeAll(Collections.nCopies(threadCount, checkSeeds))) {
            future.get();
        }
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

    private Optional<Summary> checkSeed(long seed) throws InterruptedException {
        DifferentialCase generated = family.generateCase(seed);
        DifferentialCase differentialCase = generated
                .withOpacity(Objects.requireNonNullElse(opacity, generated.opacity()))
                .withMode(Objects.requireNonNullElse(mode, generated.options().mode()));
        FutureTask<Summary> task = new FutureTask<>(() -> violation == null
                ? differentialCase.checkCase(JobLimits.pickLimits(seed, differentialCase.options()))
                : differentialCase.checkViolation(violation));
        Thread thread = new Thread(task, "seed-" + seed);
        thread.start();
        Throwable failure;
        try {
            return Optional.of(task.get(timeoutSeconds, TimeUnit.SECONDS));
        } catch (ExecutionException exception) {
            failure = exception.getCause();
        } catch (TimeoutException exception) {
            failure = exception;
            failure.setStackTrace(thread.getStackTrace());
            thread.interrupt();
        }
        failureCount.incrementAndGet();
        System.out.printf(
                "seed %d (k=%d, %s, %s): %.700s at %s%n",
                seed,
                differentialCase.options().maxFaults(),
                differentialCase.options().mode(),
                differentialCase.opacity(),
                failure.toString().replaceAll("\\s+", " "),
                Arrays.stream(failure.getStackTrace())
                        .filter(frame -> frame.getClassName().startsWith("org.ldfi"))
                        .findFirst()
                        .orElse(null));
        if (caseCount == 1) {
            System.out.println(differentialCase.describeCase());
            failure.printStackTrace(System.out);
        }
        return Optional.empty();
    }

    private static long sumField(Queue<Summary> summaries, ToLongFunction<Summary> field) {
        return summaries.stream().mapToLong(field).sum();
    }
}
