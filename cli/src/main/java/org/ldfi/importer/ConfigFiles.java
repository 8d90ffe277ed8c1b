package org.ldfi.importer;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.file.Path;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.apache.commons.lang3.Strings;
import org.ldfi.mesh.MeshLimits;
import org.ldfi.meshfile.TextFile;
import org.ldfi.meshfile.YamlNode;
import org.ldfi.meshfile.YamlTreeBuilder;
import org.ldfi.model.InputException;
import org.ldfi.report.text.Formats;

/** Reads the documents of configuration files, and finds values in them. */
final class ConfigFiles {
    private static final Pattern FILE_NAME = Pattern.compile("(?is).*\\.(ya?ml|json|properties)");
    private static final Pattern DURATION_PART = Pattern.compile("(\\d{1,12}(?:\\.\\d{1,9})?)(ms|s|m|h)");
    private static final Pattern UNDERSCORE = Pattern.compile("_([a-z])");

    private ConfigFiles() {}

    /** Returns the documents in {@code sources}, which are files or directories. The items of a Kubernetes {@code List} count as documents. */
    static List<YamlNode> readDocuments(List<Path> sources) {
        Map<Path, List<YamlNode>> documentsByFile = new LinkedHashMap<>();
        for (Path source : sources) {
            long documentCount = TraceFiles.listFiles(source).stream()
                    .filter(path -> path.equals(source)
                            || FILE_NAME.matcher(path.toString()).matches())
                    .mapToLong(path -> documentsByFile
                            .computeIfAbsent(path, ConfigFiles::parseDocuments)
                            .size())
                    .sum();
            if (documentCount == 0) {
                throw new InputException(source
                        + ": it holds no configuration; expected YAML, JSON or .properties files that are not empty");
            }
        }
        return documentsByFile.values().stream()
                .flatMap(List::stream)
                .flatMap(document ->
                        hasKind(document, "List") ? document.readList("items").stream() : Stream.of(document))
                .toList();
    }

    private static List<YamlNode> parseDocuments(Path path) {
        List<YamlNode> documents = Strings.CI.endsWith(path.toString(), ".properties")
                ? List.of(SpringProperties.parseProperties(TextFile.read(path), path.toString()))
                : YamlTreeBuilder.parseAll(TextFile.read(path), path.toString());
        return documents.stream()
                .filter(document -> !"".equals(document.text()))
                .toList();
    }

    static boolean hasKind(YamlNode document, String... kinds) {
        return findText(document, "kind").filter(List.of(kinds)::contains).isPresent();
    }

    /** Follows {@code keys} through nested mappings. As in the JSON of protocol buffers, a key in snake case also matches in camel case, and null is no value. */
    static Optional<YamlNode> findNode(YamlNode root, String... keys) {
        Optional<YamlNode> node = Optional.of(root);
        for (String key : keys) {
            node = node.filter(parent -> parent.entries() != null)
                    .flatMap(parent -> Optional.ofNullable(parent.findValue(key))
                            .or(() -> Optional.ofNullable(parent.findValue(UNDERSCORE
                                    .matcher(key)
                                    .replaceAll(match -> match.group(1).toUpperCase(Locale.ROOT))))));
        }
        return node.filter(value -> !"null".equals(value.text()));
    }

    static Optional<String> findText(YamlNode root, String... keys) {
        return findNode(root, keys).map(YamlNode::text);
    }

    static List<YamlNode> listItems(YamlNode root, String... keys) {
        return findNode(root, keys).map(YamlNode::asList).orElse(List.of());
    }

    /** A count above the limit of a mesh, such as 2^32 - 1 for no limit, is reduced to it. */
    static Optional<Integer> findInteger(YamlNode root, String... keys) {
        return findNode(root, keys)
                .map(node -> node.asString().matches("[1-9]\\d{9,}")
                        ? MeshLimits.MAX_NUMBER
                        : node.asInteger(0, MeshLimits.MAX_NUMBER));
    }

    static BigDecimal readDecimal(YamlNode node) {
        if (!node.asString().matches("\\d{1,3}(\\.\\d{1,9})?")) {
            throw node.createError(node.label() + " must be a decimal number below 1000, such as 1.5");
        }
        return new BigDecimal(node.asString()).stripTrailingZeros();
    }

    /** Returns no value for zero, which disables a timeout. */
    static Optional<Long> findDurationMs(YamlNode root, String... keys) {
        return findNode(root, keys).map(ConfigFiles::readDurationMs).filter(durationMs -> durationMs > 0);
    }

    /** Reads a duration such as {@code 1.5s} or {@code 1m30s}, or the fields of a protocol buffer {@code Duration}. */
    static long readDurationMs(YamlNode node) {
        String text = node.entries() == null
                ? node.asString()
                : String.format(
                        Locale.ROOT,
                        "%d.%09ds",
                        findInteger(node, "seconds").orElse(0),
                        findInteger(node, "nanos").orElse(0));
        if (text.isEmpty() || !DURATION_PART.matcher(text).replaceAll("").isEmpty()) {
            throw node.createError(node.label() + " must be a duration such as 500ms or 2s");
        }
        return DURATION_PART
                .matcher(text)
                .results()
                .map(part -> new BigDecimal(part.group(1))
                        .multiply(BigDecimal.valueOf(
                                switch (part.group(2)) {
                                    case "h" -> 3_600_000;
                                    case "m" -> 60_000;
                                    case "s" -> 1000;
                                    default -> 1;
                                })))
                .reduce(BigDecimal.ZERO, BigDecimal::add)
                .min(BigDecimal.valueOf(MeshLimits.MAX_NUMBER))
                .setScale(0, RoundingMode.CEILING)
                .longValue();
    }

    /** Adds an omission for each of {@code dottedKeys} that {@code root} has. */
    static void reportKeys(YamlNode root, Collection<String> omissions, String... dottedKeys) {
        for (String key : dottedKeys) {
            findNode(root, StringUtils.split(key, '.'))
                    .ifPresent(node -> omissions.add(formatLocation(node) + ": '" + key + "' is not imported"));
        }
    }

    /** Returns the service whose calls {@code document} configures: one of {@code declaredNames}, or else the name of its file or of the nearest directory. */
    static Optional<String> findOwner(
            YamlNode document, Stream<String> declaredNames, Set<String> serviceNames, Collection<String> omissions) {
        Stream<String> pathNames = Stream.iterate(Path.of(document.sourceName()), Objects::nonNull, Path::getParent)
                .map(path -> StringUtils.substringBefore(String.valueOf(path.getFileName()), '.'));
        Optional<String> owner = Stream.concat(declaredNames, pathNames)
                .map(MeshNames::formatName)
                .filter(serviceNames::contains)
                .findFirst();
        if (owner.isEmpty()) {
            omissions.add(
                    formatLocation(document)
                            + ": neither this file nor its path names a traced service; put it into a directory with the name of its service");
        }
        return owner;
    }

    /** Omits the directory, so that the mesh does not depend on where it was imported. */
    static String formatLocation(YamlNode node) {
        return Formats.sanitizeText(Path.of(node.sourceName()).getFileName() + ":" + node.line());
    }

    static SourcedValue createValue(Object value, YamlNode origin) {
        return new SourcedValue(value, SourcedValue.CONFIGURED_PREFIX + formatLocation(origin));
    }
}
