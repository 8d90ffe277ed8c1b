package org.ldfi.report.format;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.ldfi.model.Outcome;
import org.ldfi.report.Report;
import org.ldfi.report.compare.Acceptance;
import org.ldfi.report.compare.Comparison;
import org.ldfi.report.diagnosis.CauseSentence;
import org.ldfi.report.diagnosis.Diagnosis;
import org.ldfi.report.diagnosis.DiagnosisTree;
import org.ldfi.report.problem.Problem;
import org.ldfi.report.problem.ProblemGroups;
import org.ldfi.report.store.CampaignResult;
import org.ldfi.report.store.FindingRecord;
import org.ldfi.report.store.StoreJson;
import org.ldfi.report.text.Formats;
import org.ldfi.report.text.ResultText;

/** A finding as plain text, for the terminal, JUnit failures and Markdown code blocks. */
public final class FindingText {
    private FindingText() {}

    /** Returns the sentence, the experiment and the diagnosis's tree, without control characters. */
    public static List<String> renderLines(FindingRecord finding, Diagnosis diagnosis, CampaignResult result) {
        List<String> lines = new ArrayList<>();
        lines.add(CauseSentence.describeCause(finding));
        lines.add("");
        addField(lines, "outcome", describeOutcome(finding));
        if (finding.kind() == Outcome.MISSING_EVIDENCE) {
            addField(
                    lines,
                    "",
                    "(a run whose trace or outcome is lost cannot be shown to pass, so it counts as a failure)");
        }
        List<String> faultIds = finding.faults().size() == 0
                ? List.of(finding.faults().toString())
                : finding.faults().getIds();
        for (int index = 0; index < faultIds.size(); index++) {
            addField(lines, index == 0 ? "faults" : "", faultIds.get(index));
        }
        addField(lines, "seed", Long.toString(finding.seed()));
        addField(lines, "request", StoreJson.MAPPER.writeValueAsString(finding.request()));
        addField(
                lines,
                "affects",
                describeShare(finding.requestShare(), result)
                        + " of the sampled requests; this one has " + ResultText.describeBound(result)
                        + Formats.formatCount(finding.faultSetCount(), "minimal set"));
        lines.add("");
        lines.addAll(DiagnosisTree.renderLines(diagnosis));
        return lines.stream().map(Formats::sanitizeText).toList();
    }

    public static String describeProblem(Problem problem) {
        return "Problem " + problem.id() + ": " + Formats.sanitizeText(problem.change());
    }

    static String describeOutcome(FindingRecord finding) {
        return finding.kind().getLabel() + ": " + ResultText.describeReason(finding.reason());
    }

    /** Returns the share of affected requests, which is a lower bound unless the search of {@code result} is complete. */
    static String describeShare(double share, CampaignResult result) {
        String bound = ResultText.describeBound(result);
        return bound.isEmpty() || share == 1
                ? formatShare(share)
                : bound
                        + BigDecimal.valueOf(share)
                                .movePointRight(2)
                                .round(new MathContext(2, RoundingMode.DOWN))
                                .toPlainString()
                        + "%";
    }

    /** Never rounds to 0% or to 100%. */
    private static String formatShare(double share) {
        double percentage = 100 * share;
        if (percentage < 1 || (percentage > 99 && percentage < 100)) {
            return percentage < 1 ? "under 1%" : "over 99%";
        }
        return String.format(Locale.ROOT, "%.0f%%", percentage);
    }

    /** Returns the explanation of the status {@code worse}, if the finding has it. */
    static Optional<String> describeWorsening(Report.Entry entry) {
        return Optional.ofNullable(entry.change())
                .filter(change -> change.status() == Comparison.Status.WORSE)
                .map(Comparison.Change::explanation);
    }

    /** Describes the entry's acceptance, or returns the empty string if it has none. */
    public static String describeAcceptance(Report.Item entry) {
        Acceptance acceptance = entry.acceptance();
        if (acceptance == null) {
            return "";
        }
        if (!entry.excess().isEmpty()) {
            return "not accepted: " + (entry.unproven() ? "possibly " : "") + "worse than the entry " + acceptance.id()
                    + " (owner " + acceptance.owner() + ") covers: " + entry.excess();
        }
        FindingRecord finding = entry.finding();
        String faultFreeId = Acceptance.computeFaultFreeId(finding);
        if (finding.faults().size() == 0 && !acceptance.id().equals(faultFreeId)) {
            return "not accepted: the entry " + acceptance.id() + " (owner " + acceptance.owner()
                    + ") does not cover a failure without faults, which leaves the request untested; to accept that, add the id "
                    + faultFreeId;
        }
        boolean isFormerProblem = !acceptance.id().equals(ProblemGroups.computeOwnProblemId(finding))
                && acceptance.id().equals(ProblemGroups.computeFormerProblemId(finding.cause()));
        if (!entry.accepted()
                && (isFormerProblem || finding.cause().listFormerIds().contains(acceptance.id()))) {
            return "not accepted: renew the entry " + acceptance.id() + " (owner " + acceptance.owner()
                    + "), whose id several defects can share; if it was written for this one, change its id to "
                    + (isFormerProblem ? ProblemGroups.computeOwnProblemId(finding) : finding.id());
        }
        return (entry.accepted() ? "accepted until " : "acceptance expired on ") + acceptance.expires() + " (owner "
                + acceptance.owner() + "): " + acceptance.reason();
    }

    private static void addField(List<String> lines, String label, String value) {
        lines.add(String.format("  %-10s%s", label, value));
    }
}
