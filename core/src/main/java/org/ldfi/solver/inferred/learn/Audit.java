package org.ldfi.solver.inferred.learn;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.ldfi.lineage.InjectionPoints;
import org.ldfi.lineage.SpanNames;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultKind;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Request;
import org.ldfi.model.Results;
import org.ldfi.solver.AuditExtension;
import org.ldfi.solver.PassingSets;
import org.ldfi.solver.inferred.model.Execution;
import org.ldfi.solver.inferred.model.Script;
import org.ldfi.solver.inferred.model.Simulation;

/**
 * Runs the whole system under real faults, from one to hundreds, and compares every span with its prediction. No verdict needs
 * this if the target keeps its promises. It catches many targets that do not.
 */
final class Audit implements Stage {
    /** Runs for each of the campaign's {@code --audit} sets. A model has more ways to be wrong than structured evidence has. */
    private static final int RUN_FACTOR = 4;

    private static final int MIN_RUN_COUNT = 100;
    /** Up to this many points, running each alone costs less than the rest of the inference. */
    private static final int MAX_SINGLE_FAULT_COUNT = 300;
    /** Faults are added in waves, so that the later ones hit the retries and fallbacks that the earlier ones cause. */
    private static final int WAVE_COUNT = 4;

    private final Knowledge knowledge;
    private final RequestClasses classes;
    private final Corrections corrections;
    private final Set<Script> pendingRuns = new LinkedHashSet<>();
    private int auditedClassCount;
    private boolean isExtended;

    Audit(Knowledge knowledge, RequestClasses classes, Corrections corrections) {
        this.knowledge = knowledge;
        this.classes = classes;
        this.corrections = corrections;
    }

    @Override
    public void planQueries(Round round) {
        int classCount = classes.getClasses().size();
        if (auditedClassCount < classCount) {
            auditedClassCount = classCount;
            int count = Math.max(MIN_RUN_COUNT, knowledge.options.auditCount() * RUN_FACTOR);
            pendingRuns.addAll(drawRuns(classCount, classCount + count));
            Request request = classes.getRequest(0);
            List<Fault> points = listPoints(Simulation.predictScript(classes.createRun(request, FaultSet.EMPTY)));
            if (points.size() <= MAX_SINGLE_FAULT_COUNT) {
                points.forEach(point -> pendingRuns.add(classes.createRun(request, FaultSet.of(point))));
            }
        }
        // A run is compared only up to its first difference, so it is repeated when that has been explained.
        addRuns(round, List.copyOf(pendingRuns), pendingRuns::add);
        pendingRuns.clear();
    }

    /**
     * Adds the runs of {@code extension}, once. If those are all sets, a contradiction ends the inference, since the
     * whole-run search costs no more. Otherwise it calls {@code onContradiction}.
     */
    void planExtension(Round round, AuditExtension extension, Runnable onContradiction) {
        if (isExtended || extension.equals(AuditExtension.NONE)) {
            return;
        }
        isExtended = true;
        Optional<List<Script>> allRuns = listAllRuns(extension.maxListedCount());
        if (allRuns.isPresent()) {
            addRuns(round, allRuns.get(), run -> {
                throw new ModelException("the run of [" + run.invocation().faults() + "] differs from its prediction");
            });
        } else {
            addRuns(round, drawRuns(0, extension.sampleCount()), run -> {
                pendingRuns.add(run);
                onContradiction.run();
            });
        }
    }

    private Optional<List<Script>> listAllRuns(int maxCount) {
        List<Script> runs = new ArrayList<>();
        for (int group = 0; group < classes.getGroupCount(); group++) {
            Request request = classes.getRequest(group);
            Optional<List<FaultSet>> sets =
                    PassingSets.listSets(knowledge.options, maxCount / classes.getGroupCount(), faults -> {
                        Execution execution = Simulation.predictScript(classes.createRun(request, faults));
                        return execution.getValue().equals(Results.PASS)
                                ? Optional.of(listPoints(execution))
                                : Optional.empty();
                    });
            if (sets.isEmpty()) {
                return Optional.empty();
            }
            sets.get().forEach(faults -> runs.add(classes.createRun(request, faults)));
        }
        return Optional.of(runs);
    }

    private List<Script> drawRuns(long randomSeed, int count) {
        long firstSeed = new SplittableRandom(randomSeed).nextLong();
        return IntStream.range(0, count)
                .parallel()
                .mapToObj(index -> drawRun(new SplittableRandom(firstSeed + index), index))
                .toList();
    }

    /** Adds whole runs. {@code onContradiction} gets those that differ from their predictions. */
    void addRuns(Round round, List<Script> runs, Consumer<Script> onContradiction) {
        round.addBatch(
                runs.size(),
                index -> Query.createTest(runs.get(index)),
                index -> knowledge.getMaxProbeSpans(),
                Round.ALL_REPORTS,
                reports -> reports.forEach((index, report) -> {
                    corrections.acceptReport(runs.get(index), report);
                    onContradiction.accept(runs.get(index));
                }));
    }

    /** Every other run has at most k faults and one more. The others have a number whose logarithm is uniform. */
    private Script drawRun(SplittableRandom random, int index) {
        int group = index < classes.getClasses().size()
                ? classes.getClasses().get(index).groups().nextSetBit(0)
                : random.nextInt(classes.getGroupCount());
        Request request = classes.getRequest(group);
        int smallCount = knowledge.options.maxFaults() + 1;
        int faultCount = index % 2 == 0
                ? random.nextInt(1, smallCount + 1)
                : (int) StrictMath.pow(Math.max(2.0 * smallCount, knowledge.normalSpanCount / 8.0), random.nextDouble())
                        + 1;
        Script script = classes.createRun(request, FaultSet.EMPTY);
        List<Fault> points = listPoints(Simulation.predictScript(script));
        List<Fault> newPoints = points;
        for (int wave = 1; wave <= WAVE_COUNT && !points.isEmpty(); wave++) {
            List<Fault> faults = new ArrayList<>(script.invocation().faults().faults());
            while (faults.size() < (faultCount * wave + WAVE_COUNT - 1) / WAVE_COUNT) {
                List<Fault> pool = newPoints.isEmpty() || random.nextBoolean() ? points : newPoints;
                faults.add(pool.get(random.nextInt(pool.size())));
            }
            Script extended = classes.createRun(request, new FaultSet(faults));
            Execution execution = Simulation.predictScript(extended);
            int[] spanCount = {0};
            execution.visitExecutions(
                    each -> spanCount[0] += 1 + each.listAttempts().size());
            if (spanCount[0] > knowledge.getMaxProbeSpans()) {
                break;
            }
            script = extended;
            Set<Fault> known = Set.copyOf(points);
            points = listPoints(execution);
            newPoints = points.stream().filter(point -> !known.contains(point)).toList();
        }
        return script;
    }

    /** Returns the faults in scope that the predicted run {@code client} reaches. */
    private List<Fault> listPoints(Execution client) {
        Set<Fault> points = new LinkedHashSet<>();
        client.visitExecutions(execution -> {
            for (Execution.Attempt attempt : execution.listAttempts()) {
                String instance = Objects.requireNonNull(attempt.getInstance());
                points.add(new Fault(FaultKind.DROP_REQUEST, execution.getAttemptPath(attempt)));
                points.add(new Fault(FaultKind.DROP_RESPONSE, execution.getAttemptPath(attempt)));
                points.add(new Fault(FaultKind.CRASH, instance));
                points.add(new Fault(FaultKind.OUTAGE, SpanNames.getServiceName(instance)));
                String caller = execution.getInstance();
                if (caller != null) {
                    points.add(new Fault(FaultKind.PARTITION, InjectionPoints.getLink(caller, instance)));
                }
            }
        });
        return points.stream().filter(knowledge.options.filter().toPredicate()).toList();
    }
}
