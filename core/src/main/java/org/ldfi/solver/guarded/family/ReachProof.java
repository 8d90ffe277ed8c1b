package org.ldfi.solver.guarded.family;

import it.unimi.dsi.fastutil.objects.Reference2ObjectOpenHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.Child;
import org.ldfi.solver.guarded.family.Runs.Pair;
import org.ldfi.solver.guarded.family.Runs.Span;

/**
 * Shows that the run of each set of a product reaches all its path faults. A run that does not reach the fault of a region is
 * covered by {@link Runs} whose mask lacks that region. If all those make every attempt of the region, there is no such run.
 */
final class ReachProof {
    private final long[] classes;
    private final Map<Runs, PathTree> memo = new Reference2ObjectOpenHashMap<>();

    /** A region, and those of its faults that are certainly reached. */
    record Gap(int regionIndex, PathTree reached) {}

    private ReachProof(long[] classes) {
        this.classes = classes;
    }

    /** Returns null if all faults are reached. Requires a product. */
    static @Nullable Gap findGap(Evaluator evaluator, Family family) {
        if (family.regions().isEmpty()) {
            return null;
        }
        List<Runs> allRuns = new Analysis(evaluator, family, mask -> true, null).listCovered();
        int provedMask = 0;
        boolean narrowsTests = false;
        while (provedMask != family.getFullMask()) {
            Gap gap = null;
            int startMask = provedMask;
            for (int region = 0;
                    region < family.regions().size() && !(narrowsTests && provedMask != startMask);
                    region++) {
                if (Family.getCount(provedMask, region) == 0) {
                    int requiredMask = provedMask;
                    int testedMask = provedMask + Family.getUnitMask(region);
                    IntPredicate isMissing = mask -> (mask & testedMask) == requiredMask;
                    List<Runs> missing = narrowsTests
                            ? listNarrowedRuns(evaluator, family, isMissing)
                            : allRuns.stream()
                                    .filter(runs -> isMissing.test(runs.mask))
                                    .toList();
                    PathTree reached = findReached(family, missing, region);
                    if (reached.size == family.getFaults(region).size) {
                        provedMask = testedMask;
                    } else if (gap == null || gap.reached.isEmpty()) {
                        gap = new Gap(region, reached);
                    }
                }
            }
            if (provedMask == startMask && narrowsTests) {
                return gap;
            }
            narrowsTests = provedMask == startMask;
        }
        return null;
    }

    private static List<Runs> listNarrowedRuns(Evaluator evaluator, Family family, IntPredicate isCovered) {
        Analysis analysis = new Analysis(evaluator, family, isCovered, null);
        analysis.narrowAllTests();
        return analysis.listCovered();
    }

    private static PathTree findReached(Family family, List<Runs> missing, int region) {
        ReachProof proof = new ReachProof(family.classes());
        PathTree reached = family.getFaults(region);
        for (Runs runs : missing) {
            reached = reached.intersect(proof.findAttempted(runs, family.getFaults(region)));
        }
        return reached;
    }

    private boolean isFeasible(Runs runs) {
        return ClassSets.intersect(runs.classes, classes) != ClassSets.NONE;
    }

    /** Runs are shared only by paths below which the region is the same, so the memo needs no path. */
    private PathTree findAttempted(Runs runs, PathTree faults) {
        PathTree attempted = memo.get(runs);
        if (attempted == null) {
            attempted = runs instanceof Span span ? findInSpan(span, faults) : findInPair((Pair) runs, faults);
            memo.put(runs, attempted);
        }
        return attempted;
    }

    private PathTree findInPair(Pair pair, PathTree faults) {
        if (pair.operator != Runs.Operator.UNION) {
            return findAttempted(pair.left, faults).unite(findAttempted(pair.right, faults));
        } else if (!isFeasible(pair.left) || !isFeasible(pair.right)) {
            return findAttempted(isFeasible(pair.left) ? pair.left : pair.right, faults);
        }
        PathTree left = findAttempted(pair.left, faults);
        return left.isEmpty() ? left : left.intersect(findAttempted(pair.right, faults));
    }

    private PathTree findInSpan(Span span, PathTree faults) {
        if (!(span.child instanceof Child.Rpc rpc)) {
            return span.operand == null ? PathTree.EMPTY : findAttempted(span.operand, faults);
        }
        PathTree own = faults.getChild(rpc.nameId);
        if (own.isEmpty() || span.isBlocked) {
            return PathTree.EMPTY;
        }
        PathTree below = span.operand == null ? PathTree.EMPTY : findAttempted(span.operand, own);
        int bits = span.faultBit == FaultRef.REQUEST ? 0 : own.bits;
        PathTree[] child = {PathTree.create(bits, 0, below.names.clone(), below.children.clone(), below.names.length)};
        return PathTree.create(0, 0, new int[] {rpc.nameId}, child, 1);
    }
}
