package org.ldfi.report.format;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import org.w3c.dom.Element;
import org.w3c.dom.NodeList;
import org.xml.sax.SAXException;

/** Writes the {@code junit.xml} of a campaign with several parts: one suite for its verdict, one for each part and one for each team. */
public final class CombinedJUnitReport {
    private CombinedJUnitReport() {}

    /** @param filesByPartName files that {@link JUnitReport} has just written */
    public static void write(
            String verdict,
            boolean isComplete,
            List<String> notes,
            Map<String, Path> filesByPartName,
            OutputStream output)
            throws IOException {
        Element root = JUnitReport.createRoot();
        Element suite = JUnitReport.addElement(
                root,
                "testsuite",
                "name",
                "ldfi",
                "tests",
                "1",
                "failures",
                "0",
                "errors",
                isComplete ? "0" : "1",
                "skipped",
                "0",
                "time",
                "0");
        Element testCase = JUnitReport.addElement(
                suite, "testcase", "classname", "ldfi.search", "name", "every part is complete", "time", "0");
        if (!isComplete) {
            JUnitReport.addElement(testCase, "error", "type", "incomplete", "message", verdict);
        }
        JUnitReport.addElement(testCase, "system-out")
                .setTextContent(JUnitReport.toXmlText(verdict + "\n" + String.join("\n", notes)));

        Map<String, Element> suitesByName = new HashMap<>();
        for (Map.Entry<String, Path> entry : filesByPartName.entrySet()) {
            NodeList suites = readSuites(entry.getValue());
            for (int index = 0; index < suites.getLength(); index++) {
                Element partSuite =
                        (Element) root.appendChild(root.getOwnerDocument().importNode(suites.item(index), true));
                // CI systems identify a test by its class name and name, which two parts may share.
                boolean isTeam = index > 0;
                listTestCases(partSuite)
                        .forEach(partCase -> appendToAttribute(
                                partCase,
                                isTeam ? "name" : "classname",
                                isTeam ? " in " + entry.getKey() : "." + entry.getKey()));
                if (isTeam) {
                    suitesByName.merge(partSuite.getAttribute("name"), partSuite, CombinedJUnitReport::mergeSuites);
                } else {
                    appendToAttribute(partSuite, "name", " " + entry.getKey());
                }
            }
        }
        JUnitReport.writeDocument(root, output);
    }

    private static Element mergeSuites(Element target, Element source) {
        listTestCases(source).forEach(target::appendChild);
        source.getParentNode().removeChild(source);
        JUnitReport.countTestCases(target);
        return target;
    }

    private static List<Element> listTestCases(Element suite) {
        NodeList nodes = suite.getElementsByTagName("testcase");
        return IntStream.range(0, nodes.getLength())
                .mapToObj(index -> (Element) nodes.item(index))
                .toList();
    }

    private static NodeList readSuites(Path file) throws IOException {
        try {
            return DocumentBuilderFactory.newDefaultInstance()
                    .newDocumentBuilder()
                    .parse(file.toFile())
                    .getElementsByTagName("testsuite");
        } catch (ParserConfigurationException | SAXException e) {
            throw new IOException(e);
        }
    }

    private static void appendToAttribute(Element element, String name, String suffix) {
        element.setAttribute(name, element.getAttribute(name) + suffix);
    }
}
