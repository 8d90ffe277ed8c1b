package org.ldfi.solver;

import org.jspecify.annotations.Nullable;
import org.ldfi.model.Experiment;
import org.ldfi.model.Judgement;

/** Compares each result with the earlier ones, to detect a target that is not deterministic or that changed. */
final class DeterminismCheck {
    private final ExperimentTable experiments;
    private @Nullable String targetVersion;

    DeterminismCheck(ExperimentTable experiments) {
        this.experiments = experiments;
    }

    @Nullable
    String getTargetVersion() {
        return targetVersion;
    }

    /** Returns how {@code judgement}, a result of {@code row}, contradicts an earlier result, or null. */
    @Nullable
    String findDisagreement(int row, Judgement judgement) {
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
        if (!experiments.hasResult(row) || experiments.getJudgement(row).agreesWith(judgement)) {
            return null;
        }
        return "the target is not deterministic: " + describeExperiment(experiments.getExperiment(row)) + " gave "
                + describeJudgement(experiments.getJudgement(row)) + " and then " + describeJudgement(judgement);
    }

    static String describeExperiment(Experiment experiment) {
        return "the fault set [" + experiment.faults() + "] with seed " + experiment.seed() + " and request "
                + experiment.request().attributes();
    }

    private static String describeJudgement(Judgement judgement) {
        String reason = judgement.reason().isEmpty() ? "" : judgement.reason() + "; ";
        return String.format(
                "%s (%sevidence digest %016x)", judgement.outcome().getLabel(), reason, judgement.evidenceDigest());
    }
}
