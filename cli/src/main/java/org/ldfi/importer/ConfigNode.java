package org.ldfi.importer;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.commons.lang3.Strings;
import org.apache.commons.text.CaseUtils;
import org.jspecify.annotations.Nullable;
import org.ldfi.mesh.MeshLimits;
import org.ldfi.meshfile.YamlNode;
import org.ldfi.report.text.Formats;

/** A value of a configuration file. It records which of its keys the import has read, so that all others can be listed. */
final class ConfigNode {
    private static final Set<String> NULL_TEXTS = Set.of("", "~", "null", "Null", "NULL");
    private static final Pattern DURATION_PART =
            Pattern.compile("(?i)(\\d{1,12}(?:\\.\\d{0,9})?|\\.\\d{1,9})(ns|us|\u00B5s|ms|s|m|h|d)");

    private static final Pattern WORD_START = Pattern.compile("[A-Z]");

    private enum State {
        UNREAD,
        READ,
        /** The value, with all that it holds, needs no notice. */
        IGNORED
    }

    private final YamlNode yaml;
    private final boolean ignoresCase;
    private @Nullable Map<String, ConfigNode> childrenByKey;
    private @Nullable List<ConfigNode> items;
    private State state = State.UNREAD;

    ConfigNode(YamlNode yaml) {
        this(yaml, false);
    }

    private ConfigNode(YamlNode yaml, boolean ignoresCase) {
        this.yaml = yaml;
        this.ignoresCase = ignoresCase;
    }

    /** Returns an unread copy whose keys match in any case. */
    ConfigNode withoutCase() {
        return new ConfigNode(yaml, true);
    }

    YamlNode getYaml() {
        return yaml;
    }

    boolean isNull() {
        return yaml.text() != null && NULL_TEXTS.contains(yaml.text());
    }

    /** Follows {@code keys} through nested mappings. As in the JSON of protocol buffers, a key matches in snake case and in camel case, and null is no value. */
    Optional<ConfigNode> findNode(String... keys) {
        ConfigNode node = this;
        for (String key : keys) {
            node = node.findChild(key);
            if (node == null || node.isNull()) {
                return Optional.empty();
            }
            if (node.state == State.UNREAD) {
                node.state = State.READ;
            }
        }
        return Optional.of(node);
    }

    private @Nullable ConfigNode findChild(String key) {
        ConfigNode child = getChildren().get(key);
        if (child != null) {
            return child;
        }
        String snakeCaseKey = WORD_START.matcher(key).replaceAll("_$0").toLowerCase(Locale.ROOT);
        String camelCaseKey = key.contains("_") ? CaseUtils.toCamelCase(key, false, '_') : key;
        return getChildren().entrySet().stream()
                .filter(entry ->
                        (ignoresCase ? Strings.CI : Strings.CS).equalsAny(entry.getKey(), snakeCaseKey, camelCaseKey))
                .map(Map.Entry::getValue)
                .findFirst()
                .orElse(null);
    }

    private Map<String, ConfigNode> getChildren() {
        if (childrenByKey == null) {
            Map<String, ConfigNode> children = new LinkedHashMap<>();
            if (yaml.entries() != null) {
                yaml.asMapping().forEach((key, entry) -> children.put(key, new ConfigNode(entry.value(), ignoresCase)));
            }
            childrenByKey = children;
        }
        return childrenByKey;
    }

    boolean hasNode(String... keys) {
        return findNode(keys).isPresent();
    }

    boolean hasKind(String... kinds) {
        return findText("kind").filter(List.of(kinds)::contains).isPresent();
    }

    Optional<String> findText(String... keys) {
        return findNode(keys).map(node -> node.yaml.text());
    }

    /** Returns the empty string for an absent value. */
    String getText(String... keys) {
        return findText(keys).orElse("");
    }

    Optional<Boolean> findBoolean(String... keys) {
        return findNode(keys).map(node -> node.yaml.asBoolean());
    }

    Optional<Integer> findInteger(int min, int max, String... keys) {
        return findNode(keys).map(node -> node.yaml.asInteger(min, max));
    }

    /** A count above the limit of a mesh, such as 2^32 - 1 for no limit, is reduced to it. */
    Optional<Integer> findCount(String... keys) {
        return findNode(keys)
                .map(node -> node.yaml.asString().matches("[1-9]\\d{9,}")
                        ? MeshLimits.MAX_NUMBER
                        : node.yaml.asInteger(0, MeshLimits.MAX_NUMBER));
    }

    List<ConfigNode> listItems(String... keys) {
        return findNode(keys).map(ConfigNode::getItems).orElse(List.of());
    }

    private List<ConfigNode> getItems() {
        if (items == null) {
            items = yaml.asList().stream()
                    .map(item -> new ConfigNode(item, ignoresCase))
                    .toList();
            items.forEach(item -> item.state = State.READ);
        }
        return items;
    }

    List<String> listTexts(String... keys) {
        return listItems(keys).stream().map(item -> item.yaml.asString()).toList();
    }

    /** Reads a mapping of strings. */
    Map<String, String> readLabels(String... keys) {
        Map<String, String> labels = new TreeMap<>();
        findNode(keys).ifPresent(node -> {
            node.state = State.IGNORED;
            node.getChildren().forEach((key, value) -> labels.put(key, Objects.toString(value.yaml.text(), "")));
        });
        return labels;
    }

    BigDecimal readDecimal() {
        if (!yaml.asString().matches("\\d{1,3}(\\.\\d{0,9})?|\\.\\d{1,9}")) {
            throw yaml.createError(yaml.label() + " must be a decimal number below 1000, such as 1.5");
        }
        return new BigDecimal(yaml.asString()).stripTrailingZeros();
    }

    /** Returns no value for zero, which disables a timeout. */
    Optional<Long> findDurationMs(String... keys) {
        return findNode(keys).map(ConfigNode::readDurationMs).filter(durationMs -> durationMs > 0);
    }

    /** Reads a duration such as {@code 1.5s} or {@code 1m30s}, or the fields of a protocol buffer {@code Duration}. */
    long readDurationMs() {
        String text = yaml.entries() == null
                ? yaml.asString()
                : String.format(
                        Locale.ROOT,
                        "%d.%09ds",
                        findCount("seconds").orElse(0),
                        findCount("nanos").orElse(0));
        if (text.isEmpty()
                || !(text.equals("0")
                        || DURATION_PART.matcher(text).replaceAll("").isEmpty())) {
            throw yaml.createError(yaml.label() + " must be a duration such as 500ms or 2s");
        }
        return DURATION_PART
                .matcher(text)
                .results()
                .map(part -> new BigDecimal(part.group(1))
                        .multiply(new BigDecimal(
                                switch (part.group(2).toLowerCase(Locale.ROOT)) {
                                    case "d" -> "86400000";
                                    case "h" -> "3600000";
                                    case "m" -> "60000";
                                    case "s" -> "1000";
                                    case "ms" -> "1";
                                    case "ns" -> "0.000001";
                                    default -> "0.001";
                                })))
                .reduce(BigDecimal.ZERO, BigDecimal::add)
                .min(BigDecimal.valueOf(MeshLimits.MAX_NUMBER))
                .setScale(0, RoundingMode.CEILING)
                .longValue();
    }

    /** Marks keys of this mapping that cannot change how a call fails, or that get a notice elsewhere. */
    void ignoreKeys(String... keys) {
        for (String key : keys) {
            findNode(key).ifPresent(node -> node.state = State.IGNORED);
        }
    }

    /** Marks a value that was only examined, so that it is listed as a whole. */
    void markUnread() {
        state = State.UNREAD;
    }

    boolean hasUnreadKeys() {
        List<String> paths = new ArrayList<>();
        visitUnreadKeys("", (path, node) -> paths.add(path));
        return !paths.isEmpty();
    }

    /** Adds an omission for each value in this one that has not been read. {@code section} names this value, such as {@code route}. */
    void reportUnreadKeys(String section, Collection<String> omissions) {
        visitUnreadKeys("", (path, node) -> omissions.add(node.describeUnreadKey(section, path)));
    }

    String describeUnreadKey(String section, String path) {
        return formatLocation() + ": the " + section + "'s '" + path.replaceAll("[^\\w./@\\[\\]-]", "?")
                + "' is not imported";
    }

    private void visitUnreadKeys(String path, BiConsumer<String, ConfigNode> visitor) {
        getChildren().forEach((key, child) -> child.visitIfUnread(path.isEmpty() ? key : path + "." + key, visitor));
        if (yaml.items() != null) {
            IntStream.range(0, getItems().size())
                    .forEach(index -> getItems().get(index).visitIfUnread(path + "[" + index + "]", visitor));
        }
    }

    private void visitIfUnread(String path, BiConsumer<String, ConfigNode> visitor) {
        if (state == State.READ) {
            visitUnreadKeys(path, visitor);
        } else if (state == State.UNREAD && !isNull()) {
            visitor.accept(path, this);
        }
    }

    Path getFile() {
        return Path.of(yaml.sourceName());
    }

    Path getDirectory() {
        return Objects.requireNonNull(getFile().toAbsolutePath().normalize().getParent());
    }

    /** Omits the directory, so that the mesh does not depend on where it was imported. */
    String formatLocation() {
        return Formats.sanitizeText(getFile().getFileName() + ":" + yaml.line());
    }
}
