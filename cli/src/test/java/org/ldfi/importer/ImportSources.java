package org.ldfi.importer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The trace and configuration files of one import. */
final class ImportSources {
    private final Path directory;
    private final List<Path> traceFiles = new ArrayList<>();
    private final List<Path> configFiles = new ArrayList<>();

    /** Creates a new directory in {@code parentDirectory}. */
    ImportSources(Path parentDirectory) {
        try {
            directory = Files.createTempDirectory(parentDirectory, "sources");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static List<ObjectNode> encodeTraces(List<TestSpan> roots) {
        List<ObjectNode> records = new ArrayList<>();
        for (int index = 0; index < roots.size(); index++) {
            roots.get(index).encodeSpans(index, "", records);
        }
        return records;
    }

    /** Converts a record of Zipkin. Its tags that start with {@code exception.} become an event. */
    static JsonNode convertToOtlp(JsonNode record) {
        ObjectNode request = JsonMapper.shared().createObjectNode();
        ObjectNode resource = request.putArray("resourceSpans").addObject();
        ArrayNode resourceAttributes = resource.putObject("resource").putArray("attributes");
        addAttribute(resourceAttributes, "service.name", record.at("/localEndpoint/serviceName"));
        addAttribute(resourceAttributes, "service.instance.id", record.at("/localEndpoint/ipv4"));
        long startUs = record.path("timestamp").asLong(0);
        ObjectNode span = resource.putArray("scopeSpans")
                .addObject()
                .putArray("spans")
                .addObject()
                .put("traceId", record.path("traceId").asString())
                .put("spanId", record.path("id").asString())
                .put("parentSpanId", record.path("parentId").asString(""))
                .put("name", record.path("name").asString(""))
                .put("kind", "SPAN_KIND_" + record.path("kind").asString(""))
                .put("startTimeUnixNano", 1000 * startUs);
        if (record.has("duration")) {
            span.put(
                    "endTimeUnixNano", 1000 * (startUs + record.path("duration").asLong()));
        }
        ArrayNode attributes = span.putArray("attributes");
        ArrayNode eventAttributes = span.putArray("events").addObject().putArray("attributes");
        record.path("tags")
                .properties()
                .forEach(tag -> addAttribute(
                        tag.getKey().startsWith("exception.") ? eventAttributes : attributes,
                        tag.getKey(),
                        tag.getValue()));
        return request;
    }

    private static void addAttribute(ArrayNode attributes, String key, JsonNode value) {
        attributes.addObject().put("key", key).putObject("value").put("stringValue", value.asString(""));
    }

    /** Adds six copies of {@code normalTrace}, and one of each other trace, in OTLP. */
    ImportSources addTraces(TestSpan normalTrace, TestSpan... otherTraces) {
        List<TestSpan> roots = Stream.concat(Collections.nCopies(6, normalTrace).stream(), Stream.of(otherTraces))
                .toList();
        return addRecords(
                encodeTraces(roots).stream().map(ImportSources::convertToOtlp).toList());
    }

    ImportSources addRecords(List<? extends JsonNode> records) {
        traceFiles.add(writeFile(
                "traces-" + traceFiles.size() + ".json",
                records.stream().map(JsonNode::toString).collect(Collectors.joining("\n"))));
        return this;
    }

    ImportSources addConfig(String fileName, String... documents) {
        configFiles.add(writeFile(fileName, String.join("\n---\n", documents)));
        return this;
    }

    private Path writeFile(String fileName, String text) {
        try {
            Files.createDirectories(directory.resolve(fileName).getParent());
            return Files.writeString(directory.resolve(fileName), text);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    MeshImporter.Result importMesh() {
        return MeshImporter.importMesh(traceFiles, configFiles, null);
    }

    String importText(String overrides) {
        return MeshImporter.importMesh(traceFiles, configFiles, writeFile("overrides.yaml", overrides))
                .text();
    }

    /** Returns the omissions and the services, without the flows, whose entries have the keys of calls too. */
    String importServices() {
        return importMesh().text().replaceFirst("(?s)\nflows:.*?\nscopes:", "\nscopes:");
    }

    List<String> listDifferences(String meshText) {
        return MeshChecker.checkMesh(writeFile("mesh.yaml", meshText), traceFiles, configFiles)
                .differences();
    }

    /** {@code expectedParts} are separated by semicolons. One that starts with {@code !} must be absent. */
    void assertMesh(String expectedParts) {
        String text = importServices();
        for (String part : expectedParts.split("; ")) {
            if (part.startsWith("!")) {
                assertThat(text).doesNotContain(part.substring(1));
            } else {
                assertThat(text).contains(part);
            }
        }
        assertThat(listDifferences(importMesh().text())).isEmpty();
    }
}
