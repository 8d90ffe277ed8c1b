package org.ldfi.targets.http;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Experiment;
import org.ldfi.model.Fault;
import org.ldfi.targets.http.Observation.Failure;
import org.ldfi.targets.http.RepeatPolicy.Decision;
import org.ldfi.targets.http.RepeatPolicy.Plan;
import org.ldfi.targets.http.RunClassifier.Sample;

/** The runs of one experiment so far: it has each classified, logs the failures, and asks the {@link RepeatPolicy} for a decision. */
final class Tally {
    private final TestBed bed;
    private final Baseline baseline;
    private final ReplicaRouting routing;
    private final Experiment experiment;
    private final RunClassifier classifier;
    private final RepeatPolicy policy;
    private final int passCount;
    private @Nullable Decision decision;
    private int roundCount;

    /** The experiment passes after {@code passCount} passes, unless its routing or a failure needs more. */
    Tally(
            TestBed bed,
            Knowledge knowledge,
            Baseline baseline,
            Experiment experiment,
            int passCount,
            int earlierFailureCount,
            boolean hasVoidFailure) {
        this.bed = bed;
        this.baseline = baseline;
        this.routing = knowledge.routing;
        this.experiment = experiment;
        this.classifier = new RunClassifier(knowledge.findExpectedFaults(experiment));
        this.policy = new RepeatPolicy(System::nanoTime, earlierFailureCount, hasVoidFailure);
        this.passCount = passCount;
    }

    Sample addRun(int phase, Observation run, boolean isVerified) {
        Sample sample = classifier.classifyRun(phase, run, isVerified);
        policy.addSample(sample);
        bed.failures.addSample(experiment, sample);
        decision = policy.decideAfterRun(createPlan());
        return sample;
    }

    /**
     * Records that the latest run failed on used processes although requests without faults pass there. Such a state is part of normal
     * operation, as a full batch or an expired token is, so passes on new processes do not refute the failure.
     */
    void addStateFailure(Failure failure) {
        policy.addEarlierFailure();
        bed.failures.addFailure(
                experiment,
                new Failure(
                        failure.result(),
                        failure.reason() + ", after earlier requests",
                        failure.remedy(),
                        failure.responseFailure()),
                null);
    }

    /** Records that every phase has had its run. */
    void endRound() {
        roundCount++;
        routing.learnRouting(bed.file, baseline, listSamples());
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
        return new Plan(
                Math.max(passCount, routing.countRequiredPasses(bed.file, baseline, experiment.faults(), runs)),
                bed.file.repeatCount(),
                routing.hasRoutedCrash(bed.file, baseline, experiment.faults()));
    }
}
