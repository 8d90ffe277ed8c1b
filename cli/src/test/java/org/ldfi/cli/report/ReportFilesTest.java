package org.ldfi.cli.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.cli.report.Campaigns.readText;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.xpath.XPathFactory;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ldfi.cli.report.Campaigns.Run;
import org.ldfi.report.store.FindingRecord;
import org.w3c.dom.Document;
import tools.jackson.databind.JsonNode;

class ReportFilesTest {
    private static final String MESH = "examples/example.yaml";

    private Campaigns campaigns;

    @BeforeEach
    void createCampaigns(@TempDir Path root) {
        campaigns = new Campaigns(root);
    }

    @Test
    void junitHasOneFailureForEachFindingWithItsReplayCommand() throws Exception {
        Run run = campaigns.run("out", MESH);

        assertThat(queryJunit(run, "count(//failure)")).isEqualTo("5");
        assertThat(queryJunit(run, "concat(//@tests, ' ', //@failures, ' ', count(//error))"))
                .isEqualTo("6 5 0");
        assertThat(queryJunit(run, "count(//testcase[@time]) = 6 and sum(//testcase/@time) = //testsuite/@time"))
                .isEqualTo("true");
        for (FindingRecord finding : run.readResult().findings()) {
            assertThat(queryJunit(run, "//testcase[starts-with(@name, '" + finding.id() + "')]/failure"))
                    .contains(finding.replay())
                    .contains(finding.faults().getIds());
        }
    }

    @Test
    void junitOfACleanRunPassesAndThatOfAnIncompleteRunHasAnError() throws Exception {
        String counts = "concat(count(//testcase), ' ', count(//failure), ' ', count(//error))";

        assertThat(queryJunit(campaigns.run("clean", MESH, "--include", "crash:ratings.*"), counts))
                .isEqualTo("1 0 0");
        assertThat(queryJunit(campaigns.run("incomplete", MESH, "--max-experiments", 1), counts))
                .isEqualTo("1 0 1");
    }

    @Test
    void terminalAndSummaryUsePlainWordsAndSingularCounts() {
        Run run = campaigns.run("out", MESH, "--max-faults", 1);

        for (String text : List.of(run.invocation().out(), readText(run.path().resolve("summary.md")))) {
            assertThat(text)
                    .contains(
                            "1 finding, complete up to 1 fault\n",
                            "the same seed, request and faults always give the same run")
                    .doesNotContain("guarded", "structured", "attributes", "derived", "class");
        }
        assertThat(campaigns
                        .run("one-round", MESH, "--max-experiments", 1)
                        .invocation()
                        .out())
                .contains("1 experiment in 1 round,");
    }

    @Test
    void markupAndControlCharactersStayTextInJunitAndMarkdown() throws Exception {
        Run run = campaigns.runMarkupTarget("out");

        assertThat(queryJunit(run, "//failure")).contains("</script><script>console.error(1)</script> ]]> &");
        String markdown = readText(run.path().resolve("summary.md"));
        assertThat(markdown).contains("\\<img src=x", "call\\|\\*a\\*").doesNotContain("\u001b");
        assertThat(markdown.lines().filter(line -> !line.startsWith("    ")))
                .noneMatch(line -> line.matches(".*(?<!\\\\)[<\\[].*"));
    }

    @Test
    void serviceMapGivesEachServiceItsToleranceAndTheFindingsThatHardeningRemoves() {
        Run run = campaigns.run("out", MESH);

        Map<String, JsonNode> services = readServices(run);

        assertThat(getTolerances(services))
                .isEqualTo(Map.of("gateway", "0", "billing", "0", "artwork", "1", "cdn", "1", "ratings", "3"));
        assertThat(services.get("gateway").get("callees").valueStream().map(JsonNode::asString))
                .containsExactly("artwork", "billing", "cdn", "ratings");
        assertThat(services.get("billing")
                        .get("origin_finding_ids")
                        .valueStream()
                        .map(JsonNode::asString))
                .containsExactly(run.findBySubject("charges").id());
        assertThat(services.get("cdn").get("removed_finding_ids").valueStream().map(JsonNode::asString))
                .hasSize(2)
                .containsExactlyInAnyOrderElementsOf(run.readResult().findings().stream()
                        .filter(finding -> finding.cause().subject().equals("cdn.get"))
                        .map(FindingRecord::id)
                        .toList());
    }

    @Test
    void serviceMapClaimsNothingForAServiceOutsideTheFilters() {
        Run run = campaigns.run("out", MESH, "--include", "crash:ratings.*");

        assertThat(getTolerances(readServices(run)))
                .containsEntry("ratings", "3")
                .containsEntry("billing", "null");
    }

    private static Map<String, JsonNode> readServices(Run run) {
        Map<String, JsonNode> services = new HashMap<>();
        run.readPageData()
                .at("/service_map/services")
                .forEach(service -> services.put(service.get("name").asString(), service));
        return services;
    }

    private static Map<String, String> getTolerances(Map<String, JsonNode> services) {
        Map<String, String> tolerances = new HashMap<>();
        services.forEach((name, service) ->
                tolerances.put(name, service.get("tolerated_fault_count").toString()));
        return tolerances;
    }

    private static String queryJunit(Run run, String expression) throws Exception {
        Document document = DocumentBuilderFactory.newInstance()
                .newDocumentBuilder()
                .parse(run.path().resolve("junit.xml").toFile());
        return XPathFactory.newInstance().newXPath().evaluate(expression, document);
    }
}
