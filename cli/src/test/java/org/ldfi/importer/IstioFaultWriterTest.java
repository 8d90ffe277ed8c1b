package org.ldfi.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.cli.CommandResult.runLdfi;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ldfi.cli.ExitCode;
import org.ldfi.meshfile.MeshFile;
import org.ldfi.meshfile.YamlTreeBuilder;
import org.ldfi.model.FaultSet;

class IstioFaultWriterTest {
    private static final String MESH = """
            version: 2
            zones: [a, b]
            entry: {call: shop.buy}
            services:
              shop: {endpoints: {buy: {steps: [{name: charge, call: bank.pay, timeout_ms: 100}]}}}
              bank: {replicas: 4, endpoints: {pay: {}}}
            """;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            service-error:bank                       | bank - - 500 100.0                           |
            service-delay:bank                       | bank - 10000ms - 100.0                       | the request is delayed
            drop-response:shop.buy@1/charge@1        | bank shop 1100ms 504 100.0                   | no side effect
            crash:bank.0 crash:bank.1                | bank - - 503 50.0                            | cannot select an instance
            zone-outage:a crash:bank.0 crash:bank.1  | bank - - 503 75.0; shop - - 503 100.0        | not a refused connection
            crash:bank.0 partition:shop>bank         | bank shop 1100ms 504 100.0; bank - - 503 25.0 | crash:bank.0: it is not injected
            """)
    void eachFaultBecomesARouteAndItsDifferencesAreListed(
            String faultIds, String expectedRoutes, String expectedDifference) {
        String text = IstioFaultWriter.formatResources(
                "f1", FaultSet.parse(List.of(faultIds.split(" "))), FaultTopology.ofMesh(MeshFile.parse(MESH, "mesh")));

        assertThat(describeFaultRoutes(text)).isEqualTo(expectedRoutes);
        if (expectedDifference == null) {
            assertThat(text).doesNotContain("Approximate");
        } else {
            assertThat(text).contains(expectedDifference);
        }
    }

    @Test
    void onlyARequestWithTheBaggageEntryGetsTheFault() {
        String text = IstioFaultWriter.formatResources(
                "f1",
                FaultSet.parse(List.of("status:shop.GET-buy@1/bank.POST-pay@2#429")),
                FaultTopology.ofServices(Map.of()));

        List<ConfigNode> routes = new ConfigNode(YamlTreeBuilder.parse(text, "output")).listItems("spec", "http");
        Pattern pattern = Pattern.compile(routes.get(0)
                .listItems("match")
                .get(0)
                .findText("headers", "baggage", "regex")
                .orElseThrow());
        assertThat(describeFaultRoutes(text)).isEqualTo("bank shop - 429 100.0");
        assertThat(List.of("ldfi-finding=f1", "a=b, ldfi-finding=f1,c=d")).allMatch(pattern.asMatchPredicate());
        assertThat(List.of("a=b", "ldfi-finding=f12")).noneMatch(pattern.asMatchPredicate());
        assertThat(routes.get(1).getYaml().asMapping()).containsOnlyKeys("route");
    }

    @Test
    void replayEmitsTheFaultsOfASavedFinding(@TempDir Path directory) throws IOException {
        Path output = directory.resolve("out");
        Path mesh = Files.writeString(directory.resolve("mesh.yaml"), MESH);
        String report = runLdfi(
                        "run", mesh, "--max-faults=1", "--include=outage:bank", "--fault-kinds=outage", "-o", output)
                .assertExitCode(ExitCode.FINDINGS)
                .out();
        String findingId = report.replaceFirst("(?s).* (?:replay|show) \\S+ (\\p{XDigit}{12}).*", "$1");

        assertThat(describeFaultRoutes(runLdfi("replay", output, findingId, "--emit", "istio")
                        .assertExitCode(ExitCode.OK)
                        .out()))
                .isEqualTo("bank - - 503 100.0");
        runLdfi("replay", output, findingId, "--emit", "linkerd").assertRefused("--emit must be 'istio'");
    }

    /** Returns the host, caller, delay, status and percentage of each route with a fault. */
    private static String describeFaultRoutes(String text) {
        return YamlTreeBuilder.parseAll(text, "output").stream()
                .map(ConfigNode::new)
                .flatMap(resource -> resource.listItems("spec", "http").stream())
                .filter(route -> route.hasNode("fault"))
                .map(route -> Stream.of(
                                route.listItems("route").get(0).findText("destination", "host"),
                                route.listItems("match").get(0).findText("sourceLabels", "app"),
                                route.findText("fault", "delay", "fixedDelay"),
                                route.findText("fault", "abort", "httpStatus"),
                                route.findText("fault", "abort", "percentage", "value")
                                        .or(() -> route.findText("fault", "delay", "percentage", "value")))
                        .map(value -> value.orElse("-"))
                        .collect(Collectors.joining(" ")))
                .collect(Collectors.joining("; "));
    }
}
