package org.ldfi.importer;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.apache.commons.lang3.StringUtils;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.ldfi.importer.RandomSystem.Field;
import org.ldfi.lineage.EvidenceChecker;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.emulator.Emulator;
import org.ldfi.meshfile.MeshFile;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.TargetException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

class ImportPropertyTest {
    private static final int SEED_COUNT = Integer.getInteger("ldfi.importSeedCount", 25);
    /** Without one of these keys, the tool's own default may be more tolerant. */
    private static final Set<String> KEYS_WITH_TOLERANT_DEFAULT = Set.of(
            "timeout",
            "perTryTimeout",
            "backoff",
            "retryOn",
            "prefix",
            "subset",
            "version",
            "namespace",
            "maxRetries",
            "http2MaxRequests",
            "consecutive5xxErrors",
            "maxEjectionPercent",
            "maxSkew",
            "maxAttempts",
            "waitDuration",
            "timeoutDuration",
            "hedgingDelay");

    @TempDir
    Path directory;

    static IntStream listSeeds() {
        return IntStream.range(0, SEED_COUNT);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void repeatingSplittingAndReorderingTheSourcesKeepsTheMesh(int seed) {
        Random random = new Random(seed);
        RandomSystem system = RandomSystem.createSystem(random);
        List<JsonNode> records = new ArrayList<>();
        for (ObjectNode span : system.spans()) {
            for (int copyCount = 1 + random.nextInt(2); copyCount > 0; copyCount--) {
                records.addAll(encodeRandomly(span.deepCopy(), random));
            }
        }
        List<ObjectNode> documents = new ArrayList<>(system.documents());
        system.documents().stream().filter(document -> random.nextBoolean()).forEach(documents::add);
        Collections.shuffle(records, random);
        Collections.shuffle(documents, random);
        int splitIndex = 1 + random.nextInt(records.size() - 1);
        ImportSources sources = new ImportSources(directory)
                .addRecords(records.subList(0, splitIndex))
                .addRecords(records.subList(splitIndex, records.size()));
        IntStream.range(0, documents.size())
                .forEach(index ->
                        sources.addConfig(index + ".yaml", documents.get(index).toString()));

        assertThat(formatMesh(sources.importMesh()))
                .isEqualTo(formatMesh(system.writeSources(directory).importMesh()));
    }

    /** Returns {@code span} in OTLP, with a shortened trace id, or in two parts. */
    private static List<JsonNode> encodeRandomly(ObjectNode span, Random random) {
        if (random.nextBoolean()) {
            return List.of(ImportSources.convertToOtlp(span));
        }
        if (random.nextBoolean()) {
            span.put("traceId", span.path("traceId").asString().substring(16));
        }
        ObjectNode part = span.deepCopy().retain("traceId", "id", "localEndpoint");
        for (String key : List.of("duration", "name", "tags", "parentId")) {
            if (random.nextBoolean() && span.has(key)) {
                part.set(key, span.remove(key));
            }
        }
        return List.of(span, part);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void removingAFieldMakesTheMeshMoreTolerantOnlyWithANotice(int seed) throws TargetException {
        Random random = new Random(seed);
        RandomSystem system = RandomSystem.createSystem(random);
        MeshImporter.Result original = system.writeSources(directory).importMesh();
        Set<String> failingSets = listFailingSets(original);
        for (int index = 0; index < 8; index++) {
            RandomSystem changed = system.copySystem();
            List<Field> fields = RandomSystem.listFields(
                    index % 2 == 0 || system.documents().isEmpty() ? changed.spans() : changed.documents());
            Field field = fields.get(random.nextInt(fields.size()));
            // Without a whole section, the tool does not act on the call.
            boolean isSection = index % 2 == 1
                    && !RandomSystem.listFields(List.of(field.parent().get(field.key())))
                            .isEmpty();
            if (isSection
                    || KEYS_WITH_TOLERANT_DEFAULT.contains(field.key())
                    || List.of("traceId", "id").contains(field.key())) {
                continue;
            }
            field.parent().remove(field.key());

            MeshImporter.Result result = changed.writeSources(directory).importMesh();

            if (original.omissions().containsAll(result.omissions())) {
                assertThat(listFailingSets(result))
                        .as("without '%s' in %s", field.key(), field.parent())
                        .containsAll(failingSets);
            }
        }
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void theCheckReportsEachChangeAfterWhichAnImportDiffers(int seed) throws TargetException {
        Random random = new Random(seed);
        RandomSystem system = RandomSystem.createSystem(random);
        MeshImporter.Result original = system.writeSources(directory).importMesh();
        assertThat(system.writeSources(directory).listDifferences(original.text()))
                .isEmpty();
        for (int index = 0; index < 4 && !system.documents().isEmpty(); index++) {
            RandomSystem changed = system.copySystem();
            List<Field> fields = RandomSystem.listFields(changed.documents());
            Field field = fields.get(random.nextInt(fields.size()));
            JsonNode value = field.parent().get(field.key());
            if (value.isInt()) {
                field.parent().put(field.key(), value.asInt() % 4 + 1);
            } else if (value.asString("").matches("[\\d.]+s")) {
                field.parent().put(field.key(), "0.4s");
            } else {
                field.parent().remove(field.key());
            }
            ImportSources sources = changed.writeSources(directory);

            if (!formatMesh(sources.importMesh()).equals(formatMesh(original))) {
                assertThat(sources.listDifferences(original.text()))
                        .as("'%s' in %s", field.key(), field.parent())
                        .isNotEmpty();
            }
        }
        // Traces without some failure do not contradict the mesh, so only a further failing set must be reported.
        RandomSystem changed = system.copySystem();
        changed.spans().stream()
                .filter(span -> !span.has("parentId") && random.nextInt(3) == 0)
                .forEach(span -> span.withObjectProperty("tags").put("http.response.status_code", "404"));
        ImportSources sources = changed.writeSources(directory);

        if (!listFailingSets(original).containsAll(listFailingSets(sources.importMesh()))) {
            assertThat(sources.listDifferences(original.text())).isNotEmpty();
        }
    }

    private static String formatMesh(MeshImporter.Result result) {
        return MeshFile.formatYaml(result.document());
    }

    /** Tries the faults of each callee, and those of its first one and two attempts. A fault that the mesh lacks passes. */
    private static Set<String> listFailingSets(MeshImporter.Result result) throws TargetException {
        Mesh mesh = result.document().selectFlow("shop_get-buy");
        Emulator emulator = new Emulator(mesh);
        Set<String> failingSets = new TreeSet<>();
        for (String callee : List.of("bank.post-pay", "stock.stock-Items-Count", "offers.get-list")) {
            for (String template : List.of(
                    "error:P@1",
                    "error:P@1 error:P@2",
                    "drop-request:P@1",
                    "drop-request:P@1 drop-request:P@2",
                    "crash:S.0",
                    "outage:S",
                    "service-delay:S")) {
                String faults = template.replace("S", StringUtils.substringBefore(callee, '.'))
                        .replace("P", "shop.get-buy@1/" + callee);
                Experiment experiment =
                        new Experiment(0, mesh.requests().get(0), FaultSet.parse(List.of(faults.split(" "))));
                if (!EvidenceChecker.judgeRun(experiment, emulator.run(experiment))
                        .passed()) {
                    failingSets.add(faults);
                }
            }
        }
        return failingSets;
    }
}
