package org.ldfi.solver;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Judgement;
import org.ldfi.model.Outcome;

/**
 * Compares each result with the earlier ones, to detect a target that is not deterministic or that changed. On a target
 * that runs in real time, two outcomes of one experiment make only that experiment flaky.
 */
public final class DeterminismCheck {
    private final ExperimentTable experiments;
    /** The experiments that have run in place of a probe. */
    private final Map<Experiment, Judgement> wholeRunJudgements = new LinkedHashMap<>();

    private @Nullable String targetVersion;
    private @Nullable String disagreement;

    DeterminismCheck(ExperimentTable experiments) {
        this.experiments = experiments;
    }

    /** Returns the description of the first disagreement, or null. */
    @Nullable
    String getDisagreement() {
        return disagreement;
    }

    /** Returns the {@link Judgement#unreachedFaults} of each experiment that has them, counted or in place of a probe. */
    Map<Experiment, FaultSet> collectUnreachedFaults() {
        Map<Experiment, FaultSet> faultsByRun = new LinkedHashMap<>();
        BiConsumer<Experiment, Judgement> addRun =
                (run, judgement) -> faultsByRun.computeIfAbsent(run, absent -> judgement.unreachedFaults());
        IntStream.range(0, experiments.getExperimentCount())
                .mapToObj(experiments::getCountedExperiment)
                .forEach(counted -> addRun.accept(counted.experiment(), counted.judgement()));
        wholeRunJudgements.forEach(addRun);
        return faultsByRun;
    }

    /** Returns whether {@code judgement}, a result of {@code row}, agrees with the earlier results. */
    boolean checkResult(int row, Judgement judgement, boolean isInherited) {
        return recordDisagreement(findDisagreement(row, judgement, isInherited));
    }

    /** Returns whether {@code run} agrees with the earlier results, and keeps it for the later ones. */
    boolean checkWholeRun(TaskResult.WholeRun run) {
        Judgement earlierRun = wholeRunJudgements.putIfAbsent(run.experiment(), run.judgement());
        Judgement first = earlierRun == null ? experiments.findJudgement(run.experiment()) : earlierRun;
        return recordDisagreement(findConflict(run.experiment(), first, run.judgement()));
    }

    private static @Nullable String findConflict(Experiment experiment, @Nullable Judgement first, Judgement second) {
        return first == null || first.agreesWith(second) ? null : describeConflict(experiment, first, second);
    }

    /** Returns whether none was {@code found}. */
    boolean recordDisagreement(@Nullable String found) {
        if (disagreement == null) {
            disagreement = found;
        }
        return found == null;
    }

    /**
     * Returns how {@code judgement}, a result of {@code row}, contradicts an earlier result, or null. Only the outcome of
     * a new result is compared with an inherited one, because another version may have other reasons and digests.
     */
    private @Nullable String findDisagreement(int row, Judgement judgement, boolean isInherited) {
        if (judgement.nondeterminism() != null) {
            return "the target is not deterministic under " + describeExperiment(experiments.getExperiment(row)) + ": "
                    + judgement.nondeterminism();
        }
        if (targetVersion == null) {
            targetVersion = judgement.targetVersion();
        } else if (judgement.targetVersion() != null && !targetVersion.equals(judgement.targetVersion())) {
            return "the target's version changed from '" + targetVersion + "' to '" + judgement.targetVersion()
                    + "' during the campaign";
        }
        if (!experiments.hasResult(row) && !wholeRunJudgements.isEmpty()) {
            Experiment experiment = experiments.getExperiment(row);
            String conflict = findConflict(experiment, wholeRunJudgements.get(experiment), judgement);
            if (conflict != null) {
                return conflict;
            }
        }
        // A probe has no outcome. Its traces are compared with the lineage.
        if (!experiments.isCounted(row)
                || judgement.isRealTime()
                || experiments.getExperiment(row).isProbe()) {
            return null;
        }
        Judgement first = experiments.getJudgement(row);
        boolean agrees = (isInherited || experiments.hasResult(row))
                ? first.agreesWith(judgement)
                : first.outcome() == judgement.outcome();
        return agrees ? null : describeConflict(experiments.getExperiment(row), first, judgement);
    }

    /** Returns how a result from real time is flaky or differs from the first result of {@code row}, or null. */
    @Nullable
    String findFlakiness(int row, Judgement judgement) {
        if (!judgement.isRealTime() || !experiments.isCounted(row)) {
            return null;
        }
        String flakiness = Objects.requireNonNull(judgement.notes()).flakiness();
        Judgement first = experiments.getJudgement(row);
        if (flakiness != null) {
            return first.hasUnreachedFault() && judgement.hasUnreachedFault() ? null : flakiness;
        }
        // Another search version may check more, so only a failure that it saw must repeat.
        boolean agrees = experiments.hasResult(row)
                ? first.agreesWith(judgement)
                : first.outcome() == Outcome.PASS || judgement.outcome() != Outcome.PASS;
        return agrees ? null : "it gave " + describeJudgement(first) + " and then " + describeJudgement(judgement);
    }

    /** Describes two results of {@code experiment} that disagree. */
    public static String describeConflict(Experiment experiment, Judgement first, Judgement second) {
        return "the target is not deterministic: " + describeExperiment(experiment) + " gave "
                + describeJudgement(first) + " and then " + describeJudgement(second);
    }

    public static String describeExperiment(Experiment experiment) {
        return "the fault set [" + experiment.faults() + "] with seed " + experiment.seed() + " and request "
                + experiment.request().attributes();
    }

    private static String describeJudgement(Judgement judgement) {
        if (judgement.isRealTime()) {
            return judgement.outcome().getLabel()
                    + (judgement.reason().isEmpty() ? "" : " (" + judgement.reason() + ")");
        }
        String reason = judgement.reason().isEmpty() ? "" : judgement.reason() + "; ";
        return String.format(
                "%s (%sevidence digest %016x)", judgement.outcome().getLabel(), reason, judgement.evidenceDigest());
    }
}
