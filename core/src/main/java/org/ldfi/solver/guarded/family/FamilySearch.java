package org.ldfi.solver.guarded.family;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.Bits;
import org.ldfi.lineage.graph.WorkMeter;
import org.ldfi.model.Cause;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultSet;
import org.ldfi.solver.guarded.proto.FamilyMessage;

/**
 * Lists the minimal failing sets of one size, given those of all smaller sizes. It evaluates a {@link Family} as a whole. If no
 * run fails, the family is discarded. If all fail with one cause, it is reported as a product. Otherwise it is divided, and
 * any division is sound. One thread uses an instance.
 */
public final class FamilySearch {
    /** A cached node takes about this much, with its counts and its part of the tables. */
    private static final int BYTES_PER_NODE = 160;

    /** Each thread caches two generations of nodes. Together they take a third of the heap. */
    private static final int HEAP_DIVISOR = 6;

    /** A larger cache gains little, and each collection would copy it. */
    private static final long MAX_CACHED_NODE_COUNT = 400_000;

    private final GraphIndex index;
    private final WorkMeter meter;
    private final Evaluator evaluator;

    /** Receives what a search finds. Classes are named by their index in the domain. */
    public interface Listener {
        /** Each set with one fault of each of the disjoint {@code factors} is minimal and fails for {@code classes}. */
        void acceptProduct(List<List<Fault>> factors, BitSet classes, Cause cause);

        /** The ranges cannot decide a set, which holds no known one. It must be derived for each of {@code classes}. */
        void deriveSet(FaultSet faults, BitSet classes);
    }

    /** One evaluation is too large, and no division would help. Another method must list the sets. */
    public static final class TooLargeException extends RuntimeException {
        private static final long serialVersionUID = 1L;

        TooLargeException() {
            super("the evaluation of a family without candidates exceeds its work limit", null, false, false);
        }
    }

    /** @param hint from the family that this one is a part of */
    record Task(Family family, Analysis.@Nullable Hint hint) {}

    public FamilySearch(GraphIndex index, WorkMeter meter) {
        this.index = index;
        this.meter = meter;
        Runtime runtime = Runtime.getRuntime();
        long maxCachedCount = runtime.maxMemory() / HEAP_DIVISOR / runtime.availableProcessors() / BYTES_PER_NODE;
        evaluator = new Evaluator(index, meter, Math.min(MAX_CACHED_NODE_COUNT, maxCachedCount));
    }

    /** With {@code witnessed}, the search gives each set that may reach another hypothesis to {@link Listener#deriveSet}, and lists no failure. */
    public void setGoal(@Nullable WitnessedHypotheses witnessed) {
        evaluator.witnessed = witnessed;
    }

    /** Returns a family for each number of shared faults up to {@code maxSharedCount}, in sets of {@code size} faults. */
    public List<FamilyMessage> listRoots(int size, int maxSharedCount, KnownFailures known) {
        BitSet classes = new BitSet();
        classes.set(0, index.classCount);
        List<FamilyMessage> roots = new ArrayList<>();
        for (int sharedCount = maxSharedCount; sharedCount >= 0; sharedCount--) {
            List<Family.Region> regions =
                    sharedCount == size ? List.of() : List.of(new Family.Region(index.pathFaults, size - sharedCount));
            Family root = new Family(
                            index.toClassSet(classes), new int[0], List.of(), regions, 1.0 / (maxSharedCount + 1))
                    .withPools(List.of(new Family.Pool(Bits.listIndexes(index.sharedFaults), sharedCount)));
            roots.add(FamilyCodec.encodeFamily(known.removeCompletions(root, -1)));
        }
        return roots;
    }

    /** Searches {@code families}, the last one first, and returns those that are left once {@code workLimit} is spent. */
    public List<FamilyMessage> searchFamilies(
            List<FamilyMessage> families, KnownFailures known, long workLimit, Listener listener) {
        Deque<Task> tasks = new ArrayDeque<>();
        families.forEach(family -> tasks.addLast(new Task(FamilyCodec.decodeFamily(family), null)));
        long startCount = meter.getCount();
        do {
            tasks.addAll(visitFamily(tasks.removeLast(), known, listener));
        } while (!tasks.isEmpty() && meter.getCount() - startCount < workLimit);
        return tasks.stream().map(task -> FamilyCodec.encodeFamily(task.family)).toList();
    }

    /** Returns the parts of a family that are left to search. */
    List<Task> visitFamily(Task task, KnownFailures known, Listener listener) {
        meter.addWork(1);
        Family family = known.removeFailingClasses(task.family);
        if (family.isEmpty() || family.countMinCrashes(index::isCrash) > index.maxCrashes) {
            return List.of();
        }
        Analysis.Hint hint = task.hint;
        if (hint != null && hint.isCrowded(family)) {
            return createTasks(family, PoolSplits.halveLargest(family), hint, known);
        }
        List<Family> parts;
        try {
            evaluator.cache.startFamily();
            int fullMask = family.getFullMask();
            Analysis analysis = new Analysis(evaluator, family, mask -> mask == fullMask, hint);
            parts = new FamilyDivider(analysis, known, listener).divideFamily();
            hint = analysis.getHint();
        } catch (Evaluator.TooWideException exception) {
            if (family.pools().isEmpty()) {
                throw new TooLargeException();
            }
            Blame blame =
                    new Blame(meter, family.classes()).addRuns(exception.runs, Blame.Preference.FEWEST_ASSUMPTIONS);
            parts = PoolSplits.splitByBlame(family, blame);
            parts = parts == null ? PoolSplits.halveLargest(family) : parts;
        }
        return createTasks(family, parts, hint, known);
    }

    private static List<Task> createTasks(
            Family family, List<Family> parts, Analysis.@Nullable Hint hint, KnownFailures known) {
        List<Task> tasks = new ArrayList<>();
        for (Family part : parts) {
            tasks.add(new Task(known.removeCompletions(part, family.injected().length), hint));
        }
        return tasks;
    }
}
