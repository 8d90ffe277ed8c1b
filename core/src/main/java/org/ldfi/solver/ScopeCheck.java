package org.ldfi.solver;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.InjectionPoints;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultKind;
import org.ldfi.model.FaultSet;
import org.ldfi.model.TraceNode;

/**
 * Decides whether a search has an injection point in scope, from the points that its runs reached. The faults of a run
 * show nothing, because a guess may never meet them. Nor does a probe, so if no run has reached a point when the
 * strategy ends, the request classes run without faults until one does.
 */
public final class ScopeCheck {
    private final SearchOptions options;
    private final StrategyContext context;
    private final Predicate<Experiment> hasResult;
    private final List<Experiment> awaitedRuns = new ArrayList<>();
    /** Null until the strategy has ended. */
    private @Nullable Iterator<Experiment> remainingRuns;

    private boolean mayBeEmpty;

    ScopeCheck(SearchOptions options, StrategyContext context, Predicate<Experiment> hasResult) {
        this.hasResult = hasResult;
        this.options = options;
        this.context = context;
        this.mayBeEmpty = options.maxFaults() > 0;
    }

    /** Returns the injection points of a run that a fault set of the search can contain. */
    public static Set<Fault> collectPoints(SearchOptions options, Evidence evidence, @Nullable TraceNode root) {
        if (root == null) {
            return Set.of();
        }
        Predicate<Fault> isInScope = options.filter()
                .toPredicate()
                .and(fault -> options.maxFaults() == 0
                        || options.maxCrashes() > 0
                        || !fault.kind().isCrash());
        Set<Fault> points = InjectionPoints.collectPoints(root, options.filter().kinds(), isInScope);
        if (evidence.notes() != null) {
            evidence.notes().otherPoints().stream().filter(isInScope).forEach(points::add);
        }
        return points;
    }

    public static String describeEmptyScope(SearchOptions options) {
        List<String> kinds =
                options.filter().kinds().stream().map(FaultKind::getLabel).toList();
        return "the campaign has no injection points: no fault-free run reaches a fault of "
                + "--fault-kinds " + String.join(",", kinds)
                + describeGlobs(" --include ", options.filter().include())
                + describeGlobs(" --exclude ", options.filter().exclude())
                + (options.maxCrashes() == 0 ? " --max-crashes 0" : "");
    }

    void acceptResult(Experiment experiment, TaskResult.Ran result) {
        mayBeEmpty &= experiment.isProbe() || result.passesWithoutPoints();
    }

    /** Keeps one fault-free run open for each worker, while the scope may be empty. The strategy must have ended. */
    void requestRuns(List<IntList> requestClasses, int round) {
        if (remainingRuns == null) {
            // The seeds times the classes may be too many to hold.
            remainingRuns = LongStream.range(0, (long) options.seeds().size() * requestClasses.size())
                    .mapToObj(index -> new Experiment(
                            options.seeds().get((int) (index / requestClasses.size())),
                            options.requests()
                                    .get(requestClasses
                                            .get((int) (index % requestClasses.size()))
                                            .getInt(0)),
                            FaultSet.EMPTY))
                    .iterator();
        }

        awaitedRuns.removeIf(run -> hasResult.test(run));
        while (remainingRuns.hasNext() && awaitedRuns.size() < context.getWorkerShare()) {
            Experiment run = remainingRuns.next();
            if (!hasResult.test(run)) {
                awaitedRuns.add(run);
                context.requestExperiment(run, Purpose.CANDIDATE, 0, round);
            }
        }
    }

    boolean isDecided() {
        return !mayBeEmpty || isEmpty();
    }

    boolean isEmpty() {
        return mayBeEmpty && remainingRuns != null && !remainingRuns.hasNext() && awaitedRuns.isEmpty();
    }

    private static String describeGlobs(String option, List<String> globs) {
        return String.join(
                "", globs.stream().map(glob -> option + "'" + glob + "'").toList());
    }
}
