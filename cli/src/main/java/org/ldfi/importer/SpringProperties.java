package org.ldfi.importer;

import java.io.IOException;
import java.io.StringReader;
import java.time.Duration;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.apache.commons.lang3.Strings;
import org.ldfi.mesh.MeshLimits;
import org.ldfi.meshfile.YamlNode;
import org.ldfi.model.InputException;

/** The properties of Spring Boot documents, by dotted names without case, hyphens and underscores. It records which have been read. */
final class SpringProperties {
    private static final Pattern PLACEHOLDER = Pattern.compile("\\$\\{([^:{}]*+)(?::([^{}]*+))?}");
    private static final int MAX_SUBSTITUTION_COUNT = 100;
    private static final int MAX_VALUE_LENGTH = 100_000;

    /** @param name as it is written */
    private record Property(String name, YamlNode value) {}

    private final TreeMap<String, Property> propertiesByName = new TreeMap<>();
    private final Set<String> readNames = new HashSet<>();

    /** Each of {@code documents} overrides those before it. A list is replaced as a whole. */
    SpringProperties(List<ConfigNode> documents) {
        for (ConfigNode document : documents) {
            Map<String, Property> additions = new HashMap<>();
            collectProperties("", document.getYaml(), additions);
            additions.keySet().stream()
                    .map(name -> name.replaceFirst("\\.\\d+$", ""))
                    .forEach(name -> {
                        propertiesByName.remove(name);
                        propertiesByName.subMap(name + ".0", name + ".:").clear();
                    });
            propertiesByName.putAll(additions);
        }
    }

    /** Returns a mapping for each document of a {@code .properties} file. */
    static List<YamlNode> parseProperties(String text, String sourceName) {
        List<YamlNode> documents = new ArrayList<>();
        Map<String, YamlNode.Entry> entries = new LinkedHashMap<>();
        int firstLineNumber = 1;
        int lineNumber = 1;
        for (String logicalLine : (text.replace("\r\n", "\n") + "\n\n#---").split("(?<!\\\\)\n")) {
            if (logicalLine.matches("[#!]---\\s*")) {
                documents.add(new YamlNode(
                        sourceName, firstLineNumber, "the file", null, null, entries, entries.size() + 1L, 1));
                entries = new LinkedHashMap<>();
                firstLineNumber = lineNumber + 1;
            }
            Properties properties = new Properties();
            try {
                properties.load(new StringReader(logicalLine));
            } catch (IOException | IllegalArgumentException e) {
                throw new InputException(sourceName + ":" + lineNumber + ": malformed property: " + e.getMessage(), e);
            }
            for (String key : properties.stringPropertyNames()) {
                YamlNode value = new YamlNode(
                        sourceName,
                        lineNumber,
                        "'" + key + "'",
                        properties.getProperty(key).strip(),
                        null,
                        null,
                        1,
                        0);
                entries.put(key, new YamlNode.Entry(value, value));
            }
            lineNumber += 1 + StringUtils.countMatches(logicalLine, '\n');
        }
        return documents;
    }

    static String normalizeName(String name) {
        return name.replace(".[", ".")
                .replace('[', '.')
                .replaceAll("[-_\\]]", "")
                .toLowerCase(Locale.ROOT);
    }

    private static void collectProperties(String name, YamlNode node, Map<String, Property> properties) {
        if (node.entries() != null && !node.asMapping().isEmpty()) {
            node.asMapping()
                    .forEach((key, entry) ->
                            collectProperties((name.isEmpty() ? "" : name + ".") + key, entry.value(), properties));
        } else if (node.items() != null && !node.asList().isEmpty()) {
            for (int index = 0; index < node.asList().size(); index++) {
                collectProperties(name + "[" + index + "]", node.asList().get(index), properties);
            }
        } else {
            properties.put(normalizeName(name), new Property(name, node));
        }
    }

    /** The slash follows the dot in code point order. */
    private Map<String, Property> selectProperties(String name) {
        return propertiesByName.subMap(normalizeName(name), normalizeName(name) + "/");
    }

    /** Returns the value of {@code name} and those nested in it, by their normalized names, without marking them as read. */
    Map<String, ConfigNode> peekValues(String name) {
        Map<String, ConfigNode> values = new TreeMap<>();
        selectProperties(name).forEach((key, property) -> values.put(key, new ConfigNode(property.value())));
        return values;
    }

    /** Reads the value of {@code name}, or the items of its list. */
    List<ConfigNode> listValues(String name) {
        List<ConfigNode> values = new ArrayList<>();
        selectProperties(name).forEach((key, property) -> {
            if (key.substring(normalizeName(name).length()).matches("(?:\\.\\d+)?")) {
                readNames.add(key);
                values.add(new ConfigNode(property.value()));
            }
        });
        return values;
    }

    /** Reads the items of a list, which may also be one value with commas. An item whose variable has no value stays as it is. */
    List<String> listTexts(String name) {
        return splitValues(listValues(name), new ArrayList<>());
    }

    List<String> splitValues(List<ConfigNode> values, Collection<String> omissions) {
        return values.stream()
                .flatMap(value -> Stream.of(
                        resolveValue(value, omissions).orElse(value).getText().split(",")))
                .map(String::strip)
                .filter(text -> !text.isEmpty())
                .toList();
    }

    /** Marks {@code name} and the properties nested in it as read. */
    void ignoreProperties(String name) {
        readNames.addAll(selectProperties(name).keySet());
    }

    /** Replaces each {@code ${NAME:DEFAULT}} with that property, or else its default. Returns no value if it has neither. */
    Optional<ConfigNode> resolveValue(ConfigNode value, Collection<String> omissions) {
        YamlNode node = value.getYaml();
        String text = node.text();
        if (text == null) {
            return Optional.of(value);
        }
        for (int count = 0; count < MAX_SUBSTITUTION_COUNT && text.length() < MAX_VALUE_LENGTH; count++) {
            Matcher matcher = PLACEHOLDER.matcher(text);
            if (!matcher.find()) {
                return text.matches("@.+@")
                        ? Optional.empty()
                        : Optional.of(new ConfigNode(
                                new YamlNode(node.sourceName(), node.line(), node.label(), text, null, null, 1, 0)));
            }
            Optional<String> property =
                    listValues(matcher.group(1)).stream().findFirst().flatMap(ConfigNode::findText);
            if (property.isEmpty() && matcher.group(2) == null) {
                break;
            } else if (property.isEmpty()) {
                omissions.add(value.formatLocation() + ": the variable is assumed to have its default");
            }
            text = text.substring(0, matcher.start())
                    + property.orElse(matcher.group(2))
                    + text.substring(matcher.end());
        }
        return Optional.empty();
    }

    /** Adds an omission for each unread property whose normalized name {@code filter} accepts. */
    void reportUnreadProperties(Predicate<String> filter, Collection<String> omissions) {
        propertiesByName.forEach((name, property) -> {
            if (!readNames.contains(name) && filter.test(name)) {
                omissions.add(new ConfigNode(property.value()).describeUnreadKey("application", property.name()));
            }
        });
    }

    /** Reads a number of milliseconds, a number with a unit, or an ISO 8601 duration. */
    static long readDurationMs(ConfigNode value) {
        YamlNode node = value.getYaml();
        if (node.asString().matches("\\d+")) {
            return node.asInteger(0, MeshLimits.MAX_NUMBER);
        }
        if (!Strings.CI.startsWith(node.asString(), "P")) {
            return value.readDurationMs();
        }
        try {
            return Math.max(
                    0,
                    Math.min(
                            MeshLimits.MAX_NUMBER,
                            Duration.parse(node.asString()).toMillis()));
        } catch (DateTimeParseException | ArithmeticException e) {
            throw node.createError(node.label() + " must be a duration such as 500ms or PT2S: " + e.getMessage());
        }
    }
}
