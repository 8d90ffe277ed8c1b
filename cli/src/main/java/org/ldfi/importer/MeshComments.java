package org.ldfi.importer;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.ldfi.meshfile.YamlNode;
import org.ldfi.meshfile.YamlTreeBuilder;
import tools.jackson.databind.json.JsonMapper;

/** The comments of an imported mesh file, by the subject and key of their values. A subject is a service, or the result of {@link #formatSubject}. */
final class MeshComments {
    /** The endpoint of the flows' entries. */
    static final String CLIENT = "the client";

    private static final String SEPARATOR = "  # ";

    /** Starts a comment that holds one {@link Line} of another file. */
    private static final String COPY_PREFIX = "# Line: ";

    private final List<String> lines;
    private final Map<String, Set<String>> keysBySubject = new HashMap<>();
    private final Map<List<String>, List<Line>> linesByKey = new LinkedHashMap<>();

    /** @param text the line without its indentation and comment */
    record Line(String subject, String key, int number, String text, String comment) {}

    MeshComments(String meshText) {
        lines = meshText.lines().toList();
        if (meshText.contains("\n" + COPY_PREFIX)) {
            lines.stream()
                    .filter(text -> text.startsWith(COPY_PREFIX))
                    .forEach(text ->
                            addLine(JsonMapper.shared().readValue(text.substring(COPY_PREFIX.length()), Line.class)));
            return;
        }
        YamlNode root = YamlTreeBuilder.parse(meshText, "the mesh");
        Stream.ofNullable(root.findValue("flows"))
                .flatMap(flows -> flows.asMapping().values().stream())
                .flatMap(flow -> Stream.ofNullable(flow.value().findValue("entry")))
                .forEach(entry -> addStep(CLIENT, entry));
        root.getValue("services").asMapping().forEach((name, service) -> {
            addMapping(name, service.value());
            service.value()
                    .getValue("endpoints")
                    .asMapping()
                    .forEach((endpointName, endpoint) -> endpoint.value()
                            .readList("steps")
                            .forEach(step -> addStep(name + "." + endpointName, step)));
        });
    }

    static String formatSubject(String endpoint, String stepName) {
        return endpoint + ": " + stepName;
    }

    /** Returns the line of the key, and those of its items if it has a list. */
    List<Line> listLines(String subject, String key) {
        return linesByKey.getOrDefault(List.of(subject, key), List.of());
    }

    /** Returns comments that stand for the lines that {@code filter} accepts, for a copy of the mesh in another layout. */
    String formatCopy(Predicate<Line> filter) {
        return linesByKey.values().stream()
                .flatMap(List::stream)
                .filter(filter)
                .map(line -> COPY_PREFIX + JsonMapper.shared().writeValueAsString(line) + "\n")
                .collect(Collectors.joining());
    }

    Set<String> listKeys(String subject) {
        return keysBySubject.getOrDefault(subject, Set.of());
    }

    String getComment(String subject, String key) {
        return listLines(subject, key).stream().findFirst().map(Line::comment).orElse("");
    }

    private void addStep(String endpoint, YamlNode step) {
        Optional.ofNullable(step.findValue("name"))
                .or(() -> Optional.ofNullable(step.findValue("call")))
                .ifPresent(name -> addMapping(formatSubject(endpoint, name.asString()), step));
        Stream.concat(step.readList("parallel").stream(), Stream.ofNullable(step.findValue("fallback")))
                .forEach(child -> addStep(endpoint, child));
    }

    private void addMapping(String subject, YamlNode mapping) {
        mapping.asMapping().forEach((key, entry) -> {
            List<YamlNode> nodes = new ArrayList<>(List.of(entry.key()));
            if (entry.value().items() != null) {
                nodes.addAll(entry.value().asList());
            }
            nodes.stream().map(YamlNode::line).distinct().forEach(number -> addLine(readLine(subject, key, number)));
        });
    }

    private void addLine(Line line) {
        keysBySubject
                .computeIfAbsent(line.subject(), subject -> new HashSet<>())
                .add(line.key());
        linesByKey
                .computeIfAbsent(List.of(line.subject(), line.key()), key -> new ArrayList<>())
                .add(line);
    }

    private Line readLine(String subject, String key, int number) {
        String line = lines.get(number - 1);
        return new Line(
                subject,
                key,
                number,
                StringUtils.stripStart(StringUtils.substringBefore(line, SEPARATOR), " -"),
                StringUtils.substringAfter(line, SEPARATOR));
    }
}
