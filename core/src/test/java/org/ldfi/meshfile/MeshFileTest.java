package org.ldfi.meshfile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.networknt.schema.InputFormat;
import com.networknt.schema.Schema;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ldfi.mesh.Action;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.MeshRun;
import org.ldfi.mesh.emulator.Emulator;
import org.ldfi.mesh.generator.HostileMeshGenerator;
import org.ldfi.model.FaultSet;
import org.ldfi.model.InputException;
import org.ldfi.model.Outcome;
import org.ldfi.model.Request;
import tools.jackson.databind.json.JsonMapper;

class MeshFileTest {
    private static final Path EXAMPLE_FILE = Path.of("examples/example.yaml");
    private static final Schema SCHEMA = SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12)
            .getSchema(MeshFile.readText(Path.of("schemas/mesh.schema.json")));

    /** Returns a mesh whose line 7 holds {@code step}. */
    private static String createMesh(String step) {
        return """
                version: 1
                entry: {call: a.get}
                services:
                  billing: {replicas: 2, endpoints: {charge: {}}}
                  a:
                    endpoints:
                      get: {steps: [{%s}]}
                """.formatted(step);
    }

    private static void assertRefused(String text, String expectedMessage) {
        assertThatThrownBy(() -> MeshFile.parse(text, "m.yaml"))
                .isInstanceOf(InputException.class)
                .hasMessageContaining(expectedMessage);
    }

    private static String joinLines(int count, IntFunction<String> line) {
        return IntStream.range(0, count).mapToObj(line).collect(Collectors.joining("\n", "", "\n"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            call: billing.charge, timeout: 5             | unknown key 'timeout'; did you mean 'timeout_ms'?
            call: billing.charge, timeout_ms: 5ms        | 'timeout_ms' must be a decimal integer from 0 to 1000000000, but is '5ms'
            call: billing.charge, timeout_ms: 1.5        | 'timeout_ms' must be a decimal integer
            call: billing.charge, attempts: 0            | 'attempts' must be a decimal integer from 1 to 100
            call: billing.charge, failover: maybe        | 'failover' must be true or false
            call: billing.charge, retry_on: [timout]     | unknown result 'timout'; did you mean 'timeout'?
            call: billing.charge, retry_on: timeout      | 'retry_on' must be a list
            call: billing.charge, increment: c           | a step needs exactly one of
            name: x                                      | a step needs exactly one of
            increment: c, attempts: 2                    | key 'attempts' applies only to a 'call' step
            increment: a/b                               | the name 'a/b' must match
            increment: c, when: {counter: c}             | 'when' must have the keys
            call: billing.charge, retry_budget: {counter: c} | 'retry_budget' lacks the required key 'limit'
            call: billing.charge, hedge_delay_ms: 1, backoff_ms: 1 | key 'backoff_ms' cannot be combined with 'hedge_delay_ms'
            parallel: [{increment: c}], race: true, min_success: 0 | 'min_success' must be a decimal integer from 1 to 1
            parallel: [], rules: [{if: {}, result: timeout}] | a rule's result must be ok, degraded, invalid or error
            """)
    void readerAndSchemaRefuseAMalformedStep(String step, String expectedCause) {
        assertRefused(createMesh(step), "m.yaml:7: " + expectedCause);
        assertThat(SCHEMA.validate(createMesh(step), InputFormat.YAML)).isNotEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            call: biling.charge                          | unknown endpoint 'biling.charge'; did you mean 'billing.charge'?
            call: billing.charge, replica: 2             | 'replica' must be a decimal integer from 0 to 1
            call: billing.charge, timeout_ms: 010        | 'timeout_ms' must be a decimal integer
            call: billing.charge, fallback: {call: a.get} | the call graph has a cycle: a.get -> a.get
            call: billing.charge, fallback: {call: billing.charge} | duplicate step name 'billing.charge', first used on line 7
            increment: c, increment: d                   | duplicate key 'increment', first used on line 7
            increment: *missing                          | alias *missing has no anchor
            increment: [c                                | malformed YAML
            parallel: [{increment: c, name: x}], rules: [{if: {y: [ok]}, result: ok}] | unknown direct child step 'y'
            """)
    void errorNamesTheLineAndCause(String step, String expectedCause) {
        assertRefused(createMesh(step), "m.yaml:7: " + expectedCause);
    }

    @Test
    void syntaxErrorNamesANoBreakSpaceOrASlashComment() {
        assertThatThrownBy(() -> MeshFile.parse("version:\u00A01\nentry: {call: a.b}\n", "mesh.yaml"))
                .hasMessageContaining("no-break space");
        assertThatThrownBy(() -> MeshFile.parse("// checkout\nversion: 1\n", "mesh.yaml"))
                .hasMessageContaining("a comment starts with #");
    }

    @Test
    void malformedDocumentIsRefused() {
        String valid = createMesh("increment: c");

        assertRefused("# nothing\n", "m.yaml:1: the file is empty");
        assertRefused(valid.replace("version: 1", "version: 3\nfuture: true"), "m.yaml:1: unknown version '3'");
        assertRefused(valid.replace("version: 1\n", ""), "lacks the required key 'version'");
        assertRefused(
                valid.replace("{call: a.get}", "{increment: c}"), "m.yaml:2: 'entry' lacks the required key 'call'");
        assertRefused(valid + "---\nversion: 1\n", "m.yaml:9: a second YAML document");
        assertRefused(valid + "requests: [{a: \0}]\n", "m.yaml:8: YAML does not allow the character U+0000");
        assertRefused(
                valid + "telemetry: {exports: [{services: [biling], step: {increment: c}}]}",
                "m.yaml:8: unknown service");
    }

    @Test
    void inputPastALimitIsRefused() {
        String header = "version: 1\nentry: {call: s0.get}\nservices:\n";
        String twoCalls = "  s%d: {endpoints: {get: {steps: [{call: s%2$d.get}, {call: s%2$d.get, name: x}]}}}";
        String oneCall = "  s%d: {endpoints: {get: {steps: [{call: s%d.get}]}}}";

        assertRefused("a: " + "[".repeat(100_000), "m.yaml:1: the nesting exceeds the limit of 100");
        assertRefused(
                "a0: &a0 x\n" + joinLines(64, index -> "a%d: &a%1$d [*a%d, *a%2$d]".formatted(index + 1, index)),
                "exceeds the limit of 4000000 values");
        assertRefused(
                "a: &a {key: " + "x".repeat(1_000_000) + "}\nb:\n" + "- *a\n".repeat(200),
                "m.yaml:101: the file exceeds the limit of 100000000 characters");
        assertRefused(
                header + joinLines(60, index -> twoCalls.formatted(index, index + 1)) + "  s60: {endpoints: {get: {}}}",
                "the call tree exceeds the limit of 250000 steps");
        assertRefused(
                header + joinLines(5000, index -> oneCall.formatted(index, index + 1))
                        + "  s5000: {endpoints: {get: {}}}",
                "m.yaml:103: with the call to s100.get, the call tree exceeds the limit of 100 nested calls");
    }

    /** The tree of a whole file below the size limit can need over 2 GiB. */
    @Test
    void fileIsRefusedAtTheFirstValuePastTheLimit() {
        assertRefused(
                "a: &a [" + "x,".repeat(999) + "]\nb:\n" + "- *a\n".repeat(5000) + "- [malformed",
                "m.yaml:4001: the file exceeds the limit of 4000000 values");
    }

    @Test
    void unreadableFileIsRefused(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("m.yaml");
        assertThatThrownBy(() -> MeshFile.read(file)).hasMessageEndingWith("m.yaml: no such file");

        Files.writeString(file, createMesh("increment: c"), StandardCharsets.UTF_16);
        assertThatThrownBy(() -> MeshFile.read(file)).hasMessageContaining("not valid UTF-8");

        try (RandomAccessFile sparse = new RandomAccessFile(file.toFile(), "rw")) {
            sparse.setLength(TextFile.MAX_BYTES + 1);
        }
        assertThatThrownBy(() -> MeshFile.read(file)).hasMessageContaining("exceeds the limit of 32 MiB");
    }

    @Test
    void savedVariantsGiveTheSameMesh(@TempDir Path directory) throws IOException {
        String text = Files.readString(EXAMPLE_FILE);
        Mesh expected = MeshFile.read(EXAMPLE_FILE);
        String prettyJson =
                JsonMapper.shared().readTree(MeshFile.formatJson(expected)).toPrettyString();

        for (String variant : List.of(
                "\uFEFF" + text.replace("\n", "\r\n"),
                "---\n" + text + "...\n",
                prettyJson,
                prettyJson.replace("  ", "\t"))) {
            assertThat(MeshFile.read(Files.writeString(directory.resolve("m"), variant)))
                    .isEqualTo(expected);
        }
    }

    @Test
    void attributeValuesAreStringsAsWrittenAndSurviveTheWriter() {
        Mesh mesh = MeshFile.parse(
                createMesh("increment: c")
                        + "requests: [{a: no, b: 1.0, c: 010, d: null, e: ~, f: '', 1: \"x\\ny: 🎬\"}]",
                "m.yaml");

        assertThat(mesh.requests())
                .containsExactly(new Request(
                        Map.of("a", "no", "b", "1.0", "c", "010", "d", "null", "e", "~", "f", "", "1", "x\ny: 🎬")));
        assertThat(MeshFile.parse(MeshFile.formatYaml(mesh), "copy")).isEqualTo(mesh);
    }

    @Test
    void explicitKeyOverridesAMergedOne() {
        Mesh mesh = MeshFile.parse(
                createMesh(
                        "parallel: [&base {call: billing.charge, attempts: 3, timeout_ms: 7}, {attempts: 2, <<: *base, name: x}]"),
                "m.yaml");

        Action.Parallel parallel = (Action.Parallel)
                mesh.services().get(1).endpoints().get(0).steps().get(0).action();
        Action.Call call = (Action.Call) parallel.branches().get(1).action();
        assertThat(List.of(call.attempts(), call.timeoutMs())).containsExactly(2, 7);
    }

    @Test
    void writtenMeshesMatchTheSchemaAndReadBackEqual() throws IOException {
        for (int seed = 0; seed < 200; seed++) {
            Mesh mesh = HostileMeshGenerator.generateMesh(seed, seed % 2 == 1);

            assertThat(MeshFile.parseInput(MeshFile.formatYaml(mesh), "yaml")).isEqualTo(mesh);
            assertThat(MeshFile.parse(MeshFile.formatJson(mesh), "json")).isEqualTo(mesh);
            assertThat(SCHEMA.validate(MeshFile.formatJson(mesh), InputFormat.JSON))
                    .isEmpty();
        }
        for (String name : List.of("example", "playback", "playback-wide-small")) {
            assertThat(SCHEMA.validate(Files.readString(Path.of("examples", name + ".yaml")), InputFormat.YAML))
                    .isEmpty();
        }
    }

    @Test
    void mutatedFileIsRefusedOrRuns() throws IOException {
        String text = Files.readString(EXAMPLE_FILE);
        List<String> insertions = List.of(
                "",
                "",
                ":",
                "[",
                "}",
                "*",
                "&",
                "\t",
                "\n",
                "- ",
                "0",
                "\"\\U99999999\"",
                "\"\\x",
                "!",
                "%",
                "? ",
                "|");
        SplittableRandom random = new SplittableRandom(1);
        for (int count = 0; count < 5000; count++) {
            int start = random.nextInt(text.length());
            String mutated = text.substring(0, start)
                    + insertions.get(random.nextInt(insertions.size()))
                    + text.substring(Math.min(text.length(), start + random.nextInt(6)));
            try {
                Mesh mesh = MeshFile.parse(mutated, "m.yaml");
                assertThat(MeshRun.runTarget(new Emulator(mesh), Request.EMPTY, FaultSet.EMPTY)
                                .getOutcome())
                        .isNotEqualTo(Outcome.MISSING_EVIDENCE);
            } catch (InputException exception) {
                assertThat(exception).hasMessageMatching("(?s)m\\.yaml:\\d+: .*");
            }
        }
    }
}
