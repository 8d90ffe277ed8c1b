package org.ldfi.targets.http;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultKind;
import org.ldfi.model.RunNotes;
import org.ldfi.model.TargetException;
import org.ldfi.targets.http.CopyPool.LeaseKind;
import org.ldfi.targets.http.Knowledge.CallSite;
import org.ldfi.targets.http.Knowledge.Reach;
import org.ldfi.targets.http.RepeatPolicy.Decision;
import org.ldfi.targets.http.RunClassifier.Sample;
import org.ldfi.targets.http.RunClassifier.VoidCause;
import org.ldfi.targets.http.TestBed.OutdatedRunException;

/** Turns runs of real services into one answer, with the evidence and the injection points of its runs. Thread-safe. */
final class ExperimentJudge {
    /** Each discovery about names or late work repeats the experiments in progress, and a system has few. */
    private static final int MAX_OUTDATED_COUNT = 50;

    private final TestBed bed;
    private final BiConsumer<Experiment, Boolean> onUnconfirmed;

    /**
     * An answer.
     *
     * @param isFinal whether neither late work nor further repeats can change it
     */
    record Answer(Evidence evidence, boolean isFinal) {}

    private interface Judging {
        Answer judge(Knowledge knowledge) throws TargetException, IOException, InterruptedException;
    }

    /**
     * {@code onUnconfirmed} receives each experiment whose answer awaits repeats, or is the first to rely on the absence of some
     * late work; and whether that answer is a pass.
     */
    ExperimentJudge(TestBed bed, BiConsumer<Experiment, Boolean> onUnconfirmed) {
        this.bed = bed;
        this.onUnconfirmed = onUnconfirmed;
    }

    /** Repeats {@code experiment} in every phase until the {@link RepeatPolicy} decides. */
    Answer judgeExperiment(Experiment experiment) throws TargetException, IOException, InterruptedException {
        return judgeWithCurrentKnowledge(knowledge -> judgeExperiment(experiment, knowledge, true));
    }

    /** Returns the evidence of one run, on which no verdict relies. Without state, the baseline of any request will do. */
    Evidence exploreExperiment(Experiment experiment) throws TargetException, IOException, InterruptedException {
        return judgeWithCurrentKnowledge(knowledge -> {
                    Experiment faultFree = BaselineRecorder.removeFaults(experiment);
                    Experiment reference =
                            bed.file.isStateless() ? knowledge.chooseRecordedExperiment(faultFree) : faultFree;
                    Baseline baseline = BaselineRecorder.getBaseline(bed, knowledge, reference);
                    Observation run = bed.withLease(
                            bed.file.isStateless() ? LeaseKind.SHARED : LeaseKind.EXCLUSIVE,
                            lease -> new PhaseRunner(bed, knowledge, baseline, experiment, lease).runOnce());
                    Reach reach = getBaselineReach(reference, knowledge, baseline);
                    List<CallSite> refusedCalls = experiment.faults().faults().stream()
                            .filter(fault -> run.failure() != null && isRefusal(fault))
                            .flatMap(fault -> streamRefusedCalls(fault, reach))
                            .toList();
                    return new Answer(
                            buildEvidence(experiment, knowledge, baseline, run, refusedCalls, RunNotes.NONE), true);
                })
                .evidence();
    }

    private Answer judgeWithCurrentKnowledge(Judging judging)
            throws TargetException, IOException, InterruptedException {
        for (int count = 0; count < MAX_OUTDATED_COUNT; count++) {
            Knowledge knowledge = bed.getKnowledge();
            try {
                return judging.judge(knowledge);
            } catch (OutdatedRunException e) {
                bed.pool.checkOpen();
            } catch (HiddenStateException e) {
                if (!bed.reduceToOneCopy() && bed.getKnowledge().version == knowledge.version) {
                    return new Answer(
                            new Evidence(null, null, null, false, false, List.of(), e.getMessage(), RunNotes.NONE),
                            true);
                }
            }
        }
        throw TargetException.ofInfrastructure(bed.file.sourceName()
                + ": the names of calls keep changing; add 'routes' for the paths with generated parts");
    }

    /** With {@code showsRefusals}, a failure's evidence has the refused attempts, which may take runs of its subsets. */
    private Answer judgeExperiment(Experiment experiment, Knowledge knowledge, boolean showsRefusals)
            throws TargetException, IOException, InterruptedException {
        Baseline baseline = BaselineRecorder.getBaseline(bed, knowledge, experiment);
        getBaselineReach(experiment, knowledge, baseline);
        List<RunNotes.Remark> remarks = new ArrayList<>();
        List<Sample> samples;
        Decision decision;
        if (experiment.faults().size() == 0) {
            samples = IntStream.range(0, baseline.runs().size())
                    .mapToObj(index ->
                            new Sample(Math.min(index, 1), baseline.runs().get(index), null))
                    .toList();
            decision = new Decision(samples.get(0), null);
            remarks.addAll(Remarks.listRemarks(bed.file, baseline, bed.pool.getOutsideResources()));
        } else {
            Tally tally = runExperiment(experiment, knowledge, baseline);
            samples = tally.listSamples();
            decision = Objects.requireNonNull(tally.getDecision());
            if (decision.flakiness() == null
                    && decision.sample().phase() > 0
                    && samples.stream()
                            .anyMatch(sample -> sample.phase() == 0
                                    && !sample.hasFailed()
                                    && decision.sample().hasFailed())) {
                remarks.add(
                        Remarks.createRemark("some fault sets fail a later request, but not the first after a start"));
            }
        }
        Observation run = decision.sample().run();
        Set<Fault> otherPoints = new TreeSet<>();
        List<CallSite> refusedCalls = List.of();
        if (decision.isPass()) {
            Reach reach =
                    collectReach(experiment, samples.stream().map(Sample::run).toList(), baseline, knowledge.routing);
            knowledge.addReach(experiment, reach);
            otherPoints.addAll(reach.points());
            otherPoints.removeAll(EvidenceBuilder.collectPoints(experiment, run));
        } else if (showsRefusals) {
            refusedCalls = findRefusedCalls(experiment, knowledge);
        }
        remarks.addAll(Remarks.listCommandRemarks(bed));
        // A check that races with late work varies too, and fails every time once that work is awaited.
        boolean isFinal = run.isFinalFailure()
                || (decision.flakiness() != null && bed.file.expectation().command() == null);
        publishAnswer(experiment, knowledge, decision, samples, isFinal);
        RunNotes notes = new RunNotes(remarks, List.copyOf(otherPoints), describeFlakiness(experiment, decision));
        return new Answer(buildEvidence(experiment, knowledge, baseline, run, refusedCalls, notes), isFinal);
    }

    /** Returns a tally that has a decision. */
    private Tally runExperiment(Experiment experiment, Knowledge knowledge, Baseline baseline)
            throws TargetException, IOException, InterruptedException {
        int repeatCount = bed.file.repeatCount();
        // An outcome that varies shows mostly under single faults, and the slow ones get no further repeats.
        int passCount = experiment.faults().size() == 1 && repeatCount > 1 ? 2 * repeatCount : repeatCount;
        Tally tally = bed.withLease(
                PhaseRunner.canShareCopy(bed.file, baseline)
                                && experiment.faults().countCrashes() == 0
                        ? LeaseKind.SHARED
                        : LeaseKind.EXCLUSIVE,
                lease -> {
                    Tally current = new Tally(
                            bed,
                            knowledge,
                            baseline,
                            experiment,
                            passCount,
                            bed.failures.countUnexplainedFailures(experiment),
                            bed.failures.needsRefutation(experiment));
                    new PhaseRunner(bed, knowledge, baseline, experiment, lease).runUntilDecided(current);
                    return current;
                });
        Decision decision = Objects.requireNonNull(tally.getDecision());
        Fault unfiredFault = tally.findUnfiredFault();
        bed.interference.addAnswer(knowledge, experiment, decision);
        if (unfiredFault != null && decision.sample().voidCause() == VoidCause.UNFIRED_FAULT) {
            checkHiddenState(unfiredFault, decision.sample().run(), baseline);
        }
        return tally;
    }

    /** A call that no longer comes shows state in its caller, unless that caller has been restarted. */
    private void checkHiddenState(Fault fault, Observation run, Baseline baseline) {
        String service = run.findCallerService(fault.getLocation().contains("@") ? fault.getLocation() : "");
        if (!baseline.isRandom() && !bed.file.canRestart(bed.file.getService(service))) {
            // The caller of a plain TCP service is unknown.
            throw new HiddenStateException(
                    (bed.file.getService(fault.getRealService()).isOpaque() ? "a service" : service)
                            + " no longer makes the call that " + fault + " needs, although earlier runs made it");
        }
    }

    private @Nullable String describeFlakiness(Experiment experiment, Decision decision) {
        String reason = bed.failures.getReason(experiment);
        return decision.flakiness() == null || reason.isEmpty()
                ? decision.flakiness()
                : decision.flakiness() + " (" + reason + ")";
    }

    private Evidence buildEvidence(
            Experiment experiment,
            Knowledge knowledge,
            Baseline baseline,
            Observation run,
            List<CallSite> refusedCalls,
            RunNotes notes) {
        return EvidenceBuilder.buildEvidence(
                FailoverCheck.refineFailure(bed.file, baseline, knowledge.routing, experiment, run, refusedCalls),
                refusedCalls,
                notes);
    }

    /** Returns the calls that a crashed instance has refused: those that it gets in the experiment without its crash. */
    private List<CallSite> findRefusedCalls(Experiment experiment, Knowledge knowledge)
            throws TargetException, IOException, InterruptedException {
        List<CallSite> sites = new ArrayList<>();
        for (Fault fault : experiment.faults().faults().stream()
                .filter(ExperimentJudge::isRefusal)
                .toList()) {
            Experiment subset = removeFault(experiment, fault);
            if (knowledge.findReach(subset) == null) {
                judgeExperiment(subset, knowledge, false);
            }
            Stream.ofNullable(knowledge.findReach(subset))
                    .flatMap(reach -> streamRefusedCalls(fault, reach))
                    .forEach(sites::add);
        }
        return sites;
    }

    private static Stream<CallSite> streamRefusedCalls(Fault refusal, Reach reach) {
        return reach.sites().stream()
                .filter(site -> refusal.subject()
                        .equals(
                                refusal.kind() == FaultKind.CRASH
                                        ? site.instance()
                                        : Call.getService(site.instance())));
    }

    private Reach getBaselineReach(Experiment experiment, Knowledge knowledge, Baseline baseline) {
        Experiment faultFree = BaselineRecorder.removeFaults(experiment);
        Reach reach = knowledge.findReach(faultFree);
        if (reach == null) {
            reach = collectReach(faultFree, baseline.runs(), baseline, knowledge.routing);
            knowledge.addReach(faultFree, reach);
        }
        return reach;
    }

    /** With random routing, a call may go to any replica. */
    private Reach collectReach(
            Experiment experiment, List<Observation> runs, Baseline baseline, ReplicaRouting routing) {
        Set<Fault> points = new HashSet<>();
        Set<Fault> reliablePoints = new HashSet<>();
        Set<CallSite> sites = new LinkedHashSet<>();
        List<Observation> passingRuns =
                runs.stream().filter(run -> run.failure() == null).toList();
        long minFailureCount = passingRuns.stream()
                .mapToLong(Observation::countOwnFailures)
                .min()
                .orElse(0);
        for (Observation run : passingRuns) {
            Set<Fault> runPoints = EvidenceBuilder.collectPoints(experiment, run);
            points.addAll(runPoints);
            if (run.countOwnFailures() == minFailureCount) {
                reliablePoints.addAll(EvidenceBuilder.collectPoints(experiment, run.removeStrayRetries(passingRuns)));
            }
            run.streamCalls().forEach(call -> {
                sites.add(new CallSite(call.getParentPath(), call.callName(), call.instance()));
                ServicesFile.Service service = bed.file.getService(call.getService());
                boolean isRandom = routing.isRandom(baseline, service.name());
                for (int index = 0; isRandom && index < service.instances().size(); index++) {
                    points.add(new Fault(FaultKind.CRASH, service.formatInstanceName(index)));
                    sites.add(new CallSite(call.getParentPath(), call.callName(), service.formatInstanceName(index)));
                }
            });
        }
        // The calls of a run may be hidden among background traffic, but a fault in the whole instance still meets
        // them.
        for (String instance : bed.listBypassedInstances()) {
            points.addAll(List.of(
                    new Fault(FaultKind.CRASH, instance),
                    new Fault(FaultKind.HANG, instance),
                    new Fault(FaultKind.OUTAGE, Call.getService(instance))));
        }
        return new Reach(points, reliablePoints, List.copyOf(sites));
    }

    /** Records what the answer relies on: the names of its calls, the absence of late work, and further repeats. */
    private void publishAnswer(
            Experiment experiment, Knowledge knowledge, Decision decision, List<Sample> samples, boolean isFinal) {
        samples.forEach(sample -> bed.names.publishNames(sample.run()));
        bed.checkVersion(knowledge);
        bed.failures.addAnswer(experiment, decision.isPass());
        boolean isUnconfirmed =
                experiment.faults().size() == 1 && bed.repeater.addAnswer(experiment, decision, samples);
        for (Sample sample : isFinal ? List.<Sample>of() : samples) {
            // A stray timeout would not come again when the run is repeated for its watch.
            if (sample.hasFailed() == (!decision.isPass() && decision.flakiness() == null)
                    && (sample.run().slowPath() == null || sample.equals(decision.sample()))) {
                isUnconfirmed |= bed.watches.requireWatches(
                        experiment,
                        sample,
                        bed.behaviours.digestOutlines(sample.run()).values(),
                        decision.isPass()
                                && bed.file.expectation().command() != null
                                && bed.file.keepsStatePerRun()
                                && !bed.file.timing().lateWindow().isZero());
            }
        }
        if (isUnconfirmed) {
            onUnconfirmed.accept(experiment, decision.isPass());
        }
    }

    static boolean isRefusal(Fault fault) {
        return fault.kind() == FaultKind.CRASH || fault.kind() == FaultKind.OUTAGE;
    }

    static Experiment removeFault(Experiment experiment, Fault fault) {
        return new Experiment(
                experiment.seed(), experiment.request(), experiment.faults().without(fault));
    }
}
