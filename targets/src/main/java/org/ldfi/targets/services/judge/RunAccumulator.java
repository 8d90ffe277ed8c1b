package org.ldfi.targets.services.judge;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Experiment;
import org.ldfi.model.Fault;
import org.ldfi.targets.services.checker.Decision;
import org.ldfi.targets.services.checker.RepeatPolicy;
import org.ldfi.targets.services.checker.RepeatPolicy.Plan;
import org.ldfi.targets.services.checker.RunClassifier;
import org.ldfi.targets.services.checker.RunClassifier.Sample;
import org.ldfi.targets.services.history.Baseline;
import org.ldfi.targets.services.history.Observation;
import org.ldfi.targets.services.profile.ReplicaRouting;
import org.ldfi.targets.services.profile.SampledCalls;
import org.ldfi.targets.services.run.ExperimentAttempt;
import org.ldfi.targets.services.run.ServiceEnvironment;

/** The runs of one experiment so far: it has each classified, logs the failures, and asks the {@link RepeatPolicy} for a decision. */
final class RunAccumulator {
    private final ServiceEnvironment environment;
    private final Baseline baseline;
    private final ReplicaRouting routing;
    private final SampledCalls sampledCalls;
    private final Map<Integer, Observation> firstPassesByPhase = new HashMap<>();
    private final Experiment experiment;
    private final RunClassifier classifier;
    private final RepeatPolicy policy;
    private final int passCount;
    private final int cacheVersion;
    private @Nullable Decision decision;
    private int roundCount;
    private long firstRoundEndNanos;

    /** The experiment passes after {@code passCount} passes, unless its routing, a failure or its quick runs ask for more. */
    RunAccumulator(
            ExperimentAttempt attempt,
            Baseline baseline,
            int passCount,
            int earlierFailureCount,
            boolean hasVoidFailure) {
        this.environment = attempt.environment();
        this.baseline = baseline;
        this.routing = attempt.cache().routing;
        this.experiment = attempt.experiment();
        this.classifier = new RunClassifier(attempt.cache().findExpectedFaults(experiment));
        this.policy = new RepeatPolicy(environment.time::getNanos, earlierFailureCount, hasVoidFailure);
        this.passCount = passCount;
        this.cacheVersion = attempt.cache().version;
        this.sampledCalls = attempt.cache().sampledCalls;
        if (baseline.isRandom()) {
            // The first request after a start is a phase of its own.
            sampledCalls.learnCalls(baseline.runs().subList(1, baseline.runs().size()));
        }
    }

    Sample addRun(int phase, Observation run, boolean isVerified) {
        Sample sample = classifier.classifyRun(phase, run, isVerified);
        policy.addSample(sample);
        if (isVerified && run.failure() == null && run.slowPath() == null) {
            sampledCalls.learnCalls(List.of(firstPassesByPhase.computeIfAbsent(phase, key -> run), run));
        }
        environment.failures.addSample(cacheVersion, experiment, sample);
        decision = policy.decideAfterRun(createPlan());
        return sample;
    }

    /** Decides the experiment by {@code run}, whose failure needs earlier runs and so contradicts no pass. */
    void acceptFailure(int phase, Observation run) {
        decision = new Decision(new Sample(phase, run, null), null);
    }

    /** Records that every phase has had its run. */
    void endRound() {
        firstRoundEndNanos = roundCount++ == 0 ? environment.time.getNanos() : firstRoundEndNanos;
        routing.learnRouting(environment.file, baseline, listSamples());
        decision = decision == null ? policy.decideAfterRound(createPlan()) : decision;
    }

    /** Returns the decision, or null if it needs more runs. */
    @Nullable
    Decision getDecision() {
        return decision;
    }

    /** Returns the runs that count. */
    List<Sample> listSamples() {
        return policy.listCountedSamples();
    }

    /** Returns an expected fault that has fired in no run, after more than one round; or null. */
    @Nullable
    Fault findUnfiredFault() {
        return roundCount > 1 ? classifier.findUnfiredFault() : null;
    }

    private Plan createPlan() {
        List<Observation> runs = listSamples().stream().map(Sample::run).toList();
        boolean isQuick = environment.file.repeatCount() > 1
                && runs.stream().anyMatch(RepeatPolicy::isQuick)
                && (roundCount == 0
                        || environment.time.getNanos() - firstRoundEndNanos < RepeatPolicy.TIME_LIMIT.toNanos());
        List<Fault> sampledFaults = sampledCalls.listSampledFaults(experiment.faults());
        // A refusal leaves no record, and a fault that the other faults prevent never fires.
        boolean mayHaveMissedCall = !sampledFaults.isEmpty()
                && runs.stream().noneMatch(run -> run.firedFaults().faults().containsAll(sampledFaults));
        int quickPassCount = isQuick ? RepeatPolicy.DETECTION_PASS_COUNT : 0;
        return new Plan(
                Math.max(
                        Math.max(passCount, mayHaveMissedCall ? RepeatPolicy.REFUTATION_PASS_COUNT : quickPassCount),
                        routing.countRequiredPasses(environment.file, baseline, experiment.faults(), runs)),
                environment.file.repeatCount(),
                routing.hasRoutedCrash(environment.file, baseline, experiment.faults()),
                !sampledFaults.isEmpty());
    }
}
