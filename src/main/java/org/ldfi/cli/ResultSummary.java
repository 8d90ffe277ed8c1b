package org.ldfi.cli;

import static org.ldfi.report.text.Formats.formatCount;
import static org.ldfi.report.text.Formats.sanitizeText;

import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.ldfi.model.Fault;
import org.ldfi.report.store.CampaignResult;
import org.ldfi.report.store.FindingRecord;
import org.ldfi.report.story.CauseSentence;
import org.ldfi.report.text.Formats;
import org.ldfi.report.text.ResultText;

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
        out.println(ResultText.describeVerdict(result));
        printField("scope", ResultText.describeScope(result), out);
        printField("work", ResultText.describeWork(result), out);
        printField("relies on", ResultText.describePromises(result), out);
        result.notices().forEach(notice -> printField("notice", notice, out));
    }

    private static void printFinding(FindingRecord finding, CampaignResult result, Path directory, PrintWriter out) {
        out.println(finding.id() + "  " + sanitizeText(CauseSentence.describe(finding)));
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

    static void printField(String label, String value, PrintWriter out) {
        out.printf("  %-10s%s%n", label, sanitizeText(value));
    }
}
