package org.ldfi.solver.finder;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.ldfi.model.Cause;
import org.ldfi.model.Experiment;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Judgement;
import org.ldfi.solver.Purpose;
import org.ldfi.solver.RequestGroups;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.StrategyContext;
import org.ldfi.solver.proto.FinderObservation;

/** The coordinator's half of the finder. Like a strategy, it is a deterministic function of the calls that it gets. */
public final class Finder {
    /** The priority of trials. The runs that shrink a failure go before them. */
    public static final int PRIORITY = 0;

    /** A trial needs only the run without faults. */
    private static final int FIRST_TRIAL_ROUND = 2;

    /** A procedure, with the seed and the request of {@code faultFreeRun}. */
    private record Step(Experiment faultFreeRun, Procedure procedure, int round) {}

    /** The runs without faults that reached the same points. */
    private record RequestShape(List<Fault> points, List<Experiment> faultFreeRuns) {}

    private final SearchOptions options;
    private final StrategyContext context;
    private final RequestGroups groups;
    private final FailingSetSink failingSets;
    private final Random random;
    private final FailureTable failures;
    private final TrialPlanner planner;
    private final List<RequestShape> shapes = new ArrayList<>();
    private final Map<Object, RequestShape> shapesByKey = new HashMap<>();
    private final Deque<Step> readySteps = new ArrayDeque<>();
    private final Map<Experiment, List<Step>> waitingSteps = new HashMap<>();
    private long runCount;
    private long runCountAtLastFinding;
    private int maxPointCount;

    public Finder(SearchOptions options, StrategyContext context, RequestGroups groups, FailingSetSink failingSets) {
        this.options = options;
        this.context = context;
        this.groups = groups;
        this.failingSets = failingSets;
        this.random = new Random(options.seeds().hashCode());
        this.failures = new FailureTable(options.maxFaults(), this::reportMinimalSet);
        this.planner = new TrialPlanner(failures, random);
    }

    /** Makes the request of {@code faultFreeRun}, which passed and reached {@code points}, available to trials. */
    public void addRequest(Experiment faultFreeRun, List<Fault> points) {
        maxPointCount = Math.max(maxPointCount, points.size());
        RequestShape shape = shapesByKey.get(points);
        if (shape == null) {
            shape = new RequestShape(points, new ArrayList<>());
            shapesByKey.put(points, shape);
            shapes.add(shape);
        }
        shape.faultFreeRuns().add(faultFreeRun);
    }

    /** Records a minimal failing set of any request, so that trials avoid it. */
    public void addKnownSet(FaultSet faults, Cause cause) {
        int findingCount = failures.getFindingCount();
        failures.addKnownSet(faults, cause);
        runCountAtLastFinding = failures.getFindingCount() > findingCount ? runCount : runCountAtLastFinding;
    }

    /** Receives the result of any experiment, and returns whether the finder had requested it. */
    public boolean acceptResult(Experiment experiment, Judgement judgement, FinderObservation observation, int round) {
        RunResult result = new RunResult(experiment, judgement, observation, round);
        planner.addEffects(result);
        List<Step> steps = waitingSteps.remove(experiment);
        if (steps != null) {
            steps.forEach(step -> finishStep(step, result));
            requestReadyRuns();
        }
        return steps != null;
    }

    /** Starts a trial for each worker that the finder does not yet occupy, or until one only repeats earlier runs. */
    public void startTrials() {
        int formerCount = -1;
        while (!shapes.isEmpty()
                && waitingSteps.size() > formerCount
                && waitingSteps.size() < context.getWorkerShare()) {
            formerCount = waitingSteps.size();
            RequestShape shape = shapes.get(random.nextInt(shapes.size()));
            Experiment faultFreeRun = shape.faultFreeRuns()
                    .get(random.nextInt(shape.faultFreeRuns().size()));
            readySteps.add(new Step(faultFreeRun, planner.startTrial(shape.points()), FIRST_TRIAL_ROUND));
            requestReadyRuns();
        }
    }

    public boolean hasOpenRun() {
        return !waitingSteps.isEmpty();
    }

    /** Returns the most points that a run without faults has reached. */
    public int getMaxPointCount() {
        return maxPointCount;
    }

    /** Returns the runs so far, as a multiple of those within which another finding was to be expected. */
    public double getExhaustion() {
        return (double) runCount / Math.max(1, 2 * runCountAtLastFinding + maxPointCount);
    }

    private void finishStep(Step step, RunResult result) {
        for (Procedure next : step.procedure().acceptResult(result)) {
            readySteps.add(new Step(step.faultFreeRun(), next, result.round() + 1));
        }
    }

    private void requestReadyRuns() {
        while (!readySteps.isEmpty()) {
            Step step = readySteps.remove();
            Experiment experiment = new Experiment(
                    step.faultFreeRun().seed(),
                    step.faultFreeRun().request(),
                    step.procedure().getFaults());
            Judgement judgement = context.getJudgement(experiment);
            if (judgement != null) {
                finishStep(
                        step,
                        new RunResult(experiment, judgement, FinderObservation.getDefaultInstance(), step.round() - 1));
                continue;
            }
            runCount++;
            waitingSteps
                    .computeIfAbsent(experiment, unused -> new ArrayList<>())
                    .add(step);
            boolean isShrinking = step.procedure() instanceof Shrinking || step.procedure() instanceof MinimalityCheck;
            context.requestExperiment(experiment, Purpose.PACK, isShrinking ? PRIORITY - 1 : PRIORITY, step.round());
        }
    }

    private void reportMinimalSet(RunResult failing) {
        Experiment experiment = failing.experiment();
        if (experiment.faults().countCrashes() <= options.maxCrashes()) {
            BitSet group = new BitSet();
            group.set(groups.findGroup(experiment.request()));
            failingSets.reportFailingSet(
                    experiment.seed(),
                    groups.expandGroups(group),
                    experiment.faults(),
                    failing.getCause(),
                    failing.round());
        }
    }
}
