package org.ldfi.oracle;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Experiment;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultSet;
import org.ldfi.model.InputException;
import org.ldfi.model.Request;
import org.ldfi.model.RunJudge;
import org.ldfi.model.RunJudge.JudgedRun;

/** The state of an exhaustive search for one seed and request. */
final class Traversal {
    private record Extension(FaultSet parent, Fault point) {}

    private final ExhaustiveSearch search;
    private final long seed;
    private final Request request;
    private final FaultSet given;
    private final Predicate<Fault> isInScope;
    private final Set<FaultSet> failingSets = ConcurrentHashMap.newKeySet();
    private final LongAdder experimentCount = new LongAdder();
    private final Map<Fault, Integer> pointIds = new ConcurrentHashMap<>();
    private final List<Fault> points = new ArrayList<>();
    /** The passing sets of the previous size, with the ids of the points that each reached. */
    private Map<FaultSet, BitSet> parents = Map.of();
    /** The same for the current size. */
    private Map<FaultSet, BitSet> passingSets = new ConcurrentHashMap<>();

    private Iterator<Extension> extensions = List.<Extension>of().iterator();

    Traversal(ExhaustiveSearch search, long seed, Request request, FaultSet given) {
        this.given = given;
        this.search = search;
        this.seed = seed;
        this.request = request;
        this.isInScope = search.filter().toPredicate().and(fault -> !given.contains(fault));
    }

    void runAllSizes() {
        try (RetryingRunner runner = new RetryingRunner(search.targetOpener(), search.judge())) {
            runSet(runner, FaultSet.EMPTY, null);
        }
        while (!passingSets.isEmpty()) {
            parents = passingSets;
            passingSets = new ConcurrentHashMap<>();
            List<Fault> knownPoints = List.copyOf(points);
            extensions = parents.entrySet().stream()
                    .flatMap(parent -> parent.getValue().stream()
                            .mapToObj(pointId -> new Extension(parent.getKey(), knownPoints.get(pointId))))
                    .iterator();
            runThreads();
        }
    }

    Set<FaultSet> getFailingSets() {
        return failingSets;
    }

    long getExperimentCount() {
        return experimentCount.sum();
    }

    /** The first failure, or an interrupt, interrupts every thread. All have closed their targets when it returns. */
    private void runThreads() {
        ExecutorService executor = Executors.newCachedThreadPool(task -> new Thread(task, "oracle"));
        CompletionService<Boolean> completions = new ExecutorCompletionService<>(executor);
        try {
            List<Future<Boolean>> threads = Stream.generate(() -> completions.submit(this::runExtensions, true))
                    .limit(search.threadCount())
                    .toList();
            for (int index = 0; index < threads.size(); index++) {
                completions.take().get();
            }
        } catch (ExecutionException exception) {
            throw exception.getCause() instanceof RuntimeException cause
                    ? cause
                    : new IllegalStateException(exception.getCause());
        } catch (InterruptedException exception) {
            throw new CancellationException("the search was interrupted");
        } finally {
            executor.shutdownNow();
            awaitTermination(executor);
        }
    }

    private static void awaitTermination(ExecutorService executor) {
        try {
            executor.awaitTermination(1, TimeUnit.MINUTES);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        }
    }

    private void runExtensions() {
        try (RetryingRunner runner = new RetryingRunner(search.targetOpener(), search.judge())) {
            for (Extension extension = takeExtension(); extension != null; extension = takeExtension()) {
                FaultSet set = extension.parent().with(extension.point());
                if (set.size() > extension.parent().size()
                        && set.countCrashes() <= search.maxCrashes()
                        && isFirstExtension(set, extension.point())
                        && !hasFailingSubset(set, 0)) {
                    runSet(runner, set, extension.point());
                }
            }
        }
    }

    private synchronized @Nullable Extension takeExtension() {
        return extensions.hasNext() ? extensions.next() : null;
    }

    /** Of the parents that extend to {@code set}, exactly one runs it: the one that lacks the smallest fault. */
    private boolean isFirstExtension(FaultSet set, Fault point) {
        for (Fault fault : set.faults().subList(0, set.faults().indexOf(point))) {
            BitSet reached = parents.get(set.without(fault));
            if (reached != null && reached.get(Objects.requireNonNull(pointIds.get(fault)))) {
                return false;
            }
        }
        return true;
    }

    private boolean hasFailingSubset(FaultSet set, int firstRemovableIndex) {
        for (int index = firstRemovableIndex; index < set.size(); index++) {
            FaultSet subset = set.without(set.faults().get(index));
            if (failingSets.contains(subset) || hasFailingSubset(subset, index)) {
                return true;
            }
        }
        return false;
    }

    private void runSet(RetryingRunner runner, FaultSet set, @Nullable Fault addedFault) {
        JudgedRun run = runner.runExperiment(new Experiment(seed, request, set.withAll(given)));
        experimentCount.increment();
        if (!run.passed()) {
            failingSets.add(set);
        } else if (addedFault != null
                && !run.reachedPoints().apply(List.of(addedFault.kind())).contains(addedFault)) {
            throw new InputException(
                    "fault set [" + set.withAll(given) + "]: " + RunJudge.describeUnreachedFault(addedFault));
        } else if (set.size() < search.maxFaults()) {
            passingSets.put(
                    set, internPoints(run.reachedPoints().apply(search.filter().kinds())));
        }
    }

    private BitSet internPoints(Collection<Fault> reached) {
        BitSet ids = new BitSet();
        reached.stream()
                .filter(isInScope)
                .forEach(point -> ids.set(pointIds.computeIfAbsent(point, this::appendPoint)));
        return ids;
    }

    private synchronized int appendPoint(Fault point) {
        points.add(point);
        return points.size() - 1;
    }
}
