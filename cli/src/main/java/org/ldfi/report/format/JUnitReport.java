package org.ldfi.report.format;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import javax.xml.transform.OutputKeys;
import javax.xml.transform.Transformer;
import javax.xml.transform.TransformerException;
import javax.xml.transform.TransformerFactory;
import javax.xml.transform.dom.DOMSource;
import javax.xml.transform.stream.StreamResult;
import org.ldfi.report.Report;
import org.ldfi.report.diagnosis.CauseSentence;
import org.ldfi.report.owner.OwnerView;
import org.ldfi.report.problem.Problem;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.CampaignResult;
import org.ldfi.report.store.FindingRecord;
import org.ldfi.report.text.ResultFacts;
import org.w3c.dom.Document;
import org.w3c.dom.Element;
import org.w3c.dom.Node;

/**
 * Writes {@code junit.xml}: a failed test case for each finding, a skipped one if it is accepted, and one for the search
 * itself, which has an error if the search did not finish. An earlier finding has a case if its rerun failed or is missing.
 * Each team has a suite with its findings.
 */
public final class JUnitReport {
    public static final String FILE_NAME = CampaignDirectory.JUNIT_FILE;

    /** The characters that XML 1.0 cannot hold, even as references. */
    private static final Pattern ILLEGAL_CHARACTER =
            Pattern.compile("[^\\t\\n\\r\\x20-\\uD7FF\\uE000-\\uFFFD\\x{10000}-\\x{10FFFF}]");

    private JUnitReport() {}

    public static void write(Report report, OutputStream output) throws IOException {
        Element root = createRoot();
        addSuites(root, report);
        writeDocument(root, output);
    }

    /** Writes an empty document to no file, so that the first report need not wait for the XML classes. */
    public static void loadWriter() {
        try {
            writeDocument(createRoot(), OutputStream.nullOutputStream());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static Element createRoot() throws IOException {
        try {
            Document document = DocumentBuilderFactory.newDefaultInstance()
                    .newDocumentBuilder()
                    .newDocument();
            document.setXmlStandalone(true);
            return (Element) document.appendChild(document.createElement("testsuites"));
        } catch (ParserConfigurationException e) {
            throw new IOException(e);
        }
    }

    static void writeDocument(Element root, OutputStream output) throws IOException {
        try {
            Transformer transformer = TransformerFactory.newDefaultInstance().newTransformer();
            transformer.setOutputProperty(OutputKeys.INDENT, "yes");
            transformer.transform(new DOMSource(root.getOwnerDocument()), new StreamResult(output));
        } catch (TransformerException e) {
            throw new IOException(e);
        }
    }

    private static void addSuites(Element root, Report report) {
        CampaignResult result = report.result();
        Element mainSuite = addElement(root, "testsuite", "name", "ldfi");
        addSearch(mainSuite, report);
        // What several teams own is in the suite of the first, so that no finding counts twice.
        Map<String, Element> suitesById = new HashMap<>();
        Map<Element, String> teamsBySuite = new LinkedHashMap<>();
        for (OwnerView team : report.owners().stream().filter(OwnerView::team).toList()) {
            Element suite = addElement(root, "testsuite", "name", "ldfi " + team.name());
            teamsBySuite.put(suite, team.name());
            Stream.concat(team.problemIds().stream(), team.earlierFindingIds().stream())
                    .forEach(id -> suitesById.putIfAbsent(id, suite));
        }
        Map<String, Problem> problemsByFindingId = new HashMap<>();
        report.problems().forEach(problem -> problem.findingIds().forEach(id -> problemsByFindingId.put(id, problem)));
        for (Report.Entry entry : report.entries()) {
            Problem problem = Objects.requireNonNull(
                    problemsByFindingId.get(entry.finding().id()));
            addFinding(suitesById.getOrDefault(problem.id(), mainSuite), entry, problem, result);
        }
        report.absentFindings().stream()
                .filter(absent -> absent.change().needsAcceptance())
                .forEach(absent -> addAbsentFinding(
                        suitesById.getOrDefault(absent.finding().id(), mainSuite), absent));
        finishSuite(mainSuite, result, result.durationMs());
        teamsBySuite.forEach((suite, team) -> finishTeamSuite(suite, team, report));
    }

    private static void addSearch(Element suite, Report report) {
        Element search = addElement(suite, "testcase", "classname", "ldfi.search", "name", "search is complete");
        search.setAttribute("time", formatSeconds(report.result().durationMs()));
        if (!report.isComplete()) {
            addElement(search, "error", "type", "incomplete", "message", report.describeVerdict());
        }
        List<String> lines = new ArrayList<>(List.of(report.describeVerdict()));
        lines.addAll(report.describeAcceptanceEffects());
        lines.addAll(report.listWarnings());
        ResultFacts.listFacts(report.result())
                .forEach(fact -> lines.add(fact.label() + ": " + String.join("; ", fact.lines())));
        addElement(search, "system-out").setTextContent(toXmlText(String.join("\n", lines)));
    }

    /** Many CI systems group by the class name alone, so that names the team too. */
    private static void finishTeamSuite(Element suite, String team, Report report) {
        if (!suite.hasChildNodes()) {
            Element testCase = addElement(suite, "testcase", "name", "has no finding of its own", "time", "0");
            if (!report.isComplete()) {
                addElement(testCase, "skipped", "message", report.describeVerdict());
            }
        }
        for (Node child = suite.getFirstChild(); child != null; child = child.getNextSibling()) {
            ((Element) child).setAttribute("classname", toXmlText("ldfi.findings." + team));
        }
        finishSuite(suite, report.result(), 0);
    }

    private static void finishSuite(Element suite, CampaignResult result, long durationMs) {
        countTestCases(suite);
        suite.setAttribute("time", formatSeconds(durationMs));
        suite.setAttribute("timestamp", result.startedAt().toString());
    }

    /** Sets the counts of {@code suite} from its test cases. */
    static void countTestCases(Element suite) {
        Map.of("tests", "testcase", "failures", "failure", "errors", "error", "skipped", "skipped")
                .forEach((attribute, tag) -> suite.setAttribute(
                        attribute,
                        Integer.toString(suite.getElementsByTagName(tag).getLength())));
    }

    private static String formatSeconds(long durationMs) {
        return BigDecimal.valueOf(durationMs, 3).toPlainString();
    }

    private static void addAbsentFinding(Element suite, Report.AbsentFinding absent) {
        addTestCase(
                suite,
                absent,
                absent.change().rerunMissing() || absent.unproven() ? "error" : "failure",
                absent.change().explanation() + "\nFaults: " + absent.finding().faults() + "\n" + absent.replay());
    }

    private static void addFinding(Element suite, Report.Entry entry, Problem problem, CampaignResult result) {
        String details = String.join("\n", FindingText.renderLines(entry.finding(), entry.diagnosis(), result));
        addTestCase(
                suite,
                entry,
                entry.unproven() ? "error" : "failure",
                FindingText.describeWorsening(entry)
                                .map(text -> "worse: " + text + "\n\n")
                                .orElse("") + details + "\n\n" + FindingText.describeProblem(problem) + "\n"
                        + entry.replay());
    }

    private static void addTestCase(Element suite, Report.Item entry, String outcomeName, String details) {
        FindingRecord finding = entry.finding();
        String name = finding.id() + " " + CauseSentence.formatTitle(finding.cause());
        // The search's test case has all of the time, so that the cases add up to the suite.
        Element testCase = addElement(suite, "testcase", "classname", "ldfi.findings", "name", name, "time", "0");
        String acceptance = FindingText.describeAcceptance(entry);
        Element outcome = entry.accepted()
                ? addElement(testCase, "skipped", "message", acceptance)
                : addElement(
                        testCase,
                        outcomeName,
                        "type",
                        finding.kind().getLabel(),
                        "message",
                        CauseSentence.describeCause(finding));
        outcome.setTextContent(toXmlText((details + "\n" + acceptance).strip()));
    }

    /** @param attributes alternating names and values */
    static Element addElement(Element parent, String name, String... attributes) {
        Element element = parent.getOwnerDocument().createElement(name);
        for (int index = 0; index < attributes.length; index += 2) {
            element.setAttribute(attributes[index], toXmlText(attributes[index + 1]));
        }
        parent.appendChild(element);
        return element;
    }

    static String toXmlText(String text) {
        return ILLEGAL_CHARACTER.matcher(text).replaceAll("\uFFFD");
    }
}
