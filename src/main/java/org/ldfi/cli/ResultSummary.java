package org.ldfi.cli;

import static org.ldfi.cli.Formats.formatCount;
import static org.ldfi.cli.Formats.sanitizeText;

import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.ldfi.model.Fault;
import org.ldfi.report.store.CampaignResult;
import org.ldfi.report.store.FindingRecord;
import org.ldfi.report.store.StoreJson;

/** Prints a campaign's result for a person: the findings, then the verdict with its scope, which stays on screen. */
final class ResultSummary {
    private static final int MAX_LISTED_FINDINGS = 20;

    private ResultSummary() {}

    static void print(CampaignResult result, Path directory, PrintWriter out) {
        List<FindingRecord> findings = result.findings();
        findings.stream().limit(MAX_LISTED_FINDINGS).forEach(finding -> printFinding(finding, result, directory, out));
        if (findings.size() > MAX_LISTED_FINDINGS) {
            out.println("... and " + formatCount(findings.size() - MAX_LISTED_FINDINGS, "more finding")
                    + " in result.json and report.html\n");
        }
        out.println(describeVerdict(result));
        printField("scope", describeScope(result), out);
        printField("work", describeWork(result), out);
        printField(
                "relies on", result.promises().isEmpty() ? "determinism" : String.join(", ", result.promises()), out);
        result.notices().forEach(notice -> printField("notice", notice, out));
        printField("output", directory.toString(), out);
    }

    static String describeVerdict(CampaignResult result) {
        String findings = formatCount(result.findings().size(), "finding");
        Integer completeUpTo = result.completeUpTo();
        String completeness =
                completeUpTo == null ? "no size is complete" : "complete up to " + formatCount(completeUpTo, "fault");
        return switch (result.verdict()) {
            case NO_BUG -> "PASS: no bug up to " + formatCount(result.maxFaults(), "fault");
            case BUGS_FOUND, INCOMPLETE ->
                completeUpTo != null
                                && completeUpTo == result.maxFaults()
                                && !result.findings().isEmpty()
                        ? "BUGS FOUND: " + findings + ", " + completeness
                        : "INCOMPLETE (" + StoreJson.toLabel(result.stopReason()) + "): " + findings + ", "
                                + completeness + " of the " + result.maxFaults() + " requested";
        };
    }

    private static void printFinding(FindingRecord finding, CampaignResult result, Path directory, PrintWriter out) {
        out.println(finding.id() + "  " + sanitizeText(finding.reason()));
        List<Fault> faults = finding.faults().faults();
        printField(
                "faults",
                faults.isEmpty() ? finding.faults().toString() : faults.get(0).getId(),
                out);
        faults.stream().skip(1).forEach(fault -> printField("", fault.getId(), out));
        printField(
                "affects",
                String.format(
                        Locale.ROOT,
                        "%,d of %s; %s for request %d, seed %d",
                        finding.affectedRequestCount(),
                        formatCount(result.scope().requestCount(), "request"),
                        formatCount(finding.faultSetCount(), "minimal set"),
                        finding.requestIndex(),
                        finding.seed()),
                out);
        printField(
                "replay",
                Formats.getProgramName() + " replay " + Formats.quotePath(directory) + " " + finding.id(),
                out);
        out.println();
    }

    private static String describeScope(CampaignResult result) {
        CampaignResult.Scope scope = result.scope();
        List<String> parts = new ArrayList<>();
        parts.add(formatCount(scope.requestCount(), "request") + " in "
                + formatCount(result.requestClassCount(), "class"));
        parts.add((scope.seeds().size() == 1 ? "seed " : "seeds ")
                + scope.seeds().stream().map(String::valueOf).collect(Collectors.joining(", ")));
        parts.add(String.join(", ", scope.faultKinds()));
        addIfPresent(parts, "not injected: ", scope.uncoveredFaultKinds());
        addIfPresent(parts, "only ", scope.include());
        addIfPresent(parts, "except ", scope.exclude());
        addIfPresent(parts, "classes by ", scope.classBy());
        if (scope.maxCrashes() < result.maxFaults()) {
            parts.add("at most " + formatCount(scope.maxCrashes(), "crash"));
        }
        return String.join("; ", parts);
    }

    private static String describeWork(CampaignResult result) {
        CampaignResult.SetCounts counts = result.setCounts();
        return formatCount(result.experimentCount(), "experiment") + " in "
                + formatCount(result.roundCount(), "round") + ", "
                + Formats.formatDuration((double) result.durationMs())
                + (result.findings().isEmpty()
                        ? ""
                        : String.format(
                                Locale.ROOT,
                                "; failing sets: %,d run, %,d derived",
                                counts.failingRun(),
                                counts.failingPredicted()))
                + (counts.audited() == 0 ? "" : "; " + formatCount(counts.audited(), "derived set") + " audited");
    }

    private static void addIfPresent(List<String> parts, String prefix, List<String> values) {
        if (!values.isEmpty()) {
            parts.add(prefix + String.join(", ", values));
        }
    }

    private static void printField(String label, String value, PrintWriter out) {
        out.printf("  %-10s%s%n", label, sanitizeText(value));
    }
}
