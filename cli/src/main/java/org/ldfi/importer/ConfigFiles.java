package org.ldfi.importer;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.ldfi.meshfile.TextFile;
import org.ldfi.meshfile.YamlNode;
import org.ldfi.meshfile.YamlTreeBuilder;
import org.ldfi.report.text.Formats;

/** Reads the documents of configuration files, and finds values in them. */
final class ConfigFiles {
    private static final Pattern FILE_NAME = Pattern.compile("(?is).*\\.(ya?ml|json)");

    private ConfigFiles() {}

    /** Returns the documents in {@code sources}, which are files or directories. The items of a Kubernetes {@code List} count as documents. */
    static List<YamlNode> readDocuments(List<Path> sources) {
        return sources.stream()
                .flatMap(source -> TraceFiles.listFiles(source).stream()
                        .filter(path -> path.equals(source)
                                || FILE_NAME.matcher(path.toString()).matches()))
                .distinct()
                .flatMap(path -> YamlTreeBuilder.parseAll(TextFile.read(path), path.toString()).stream())
                .filter(document -> !"".equals(document.text()))
                .flatMap(document ->
                        hasKind(document, "List") ? document.readList("items").stream() : Stream.of(document))
                .toList();
    }

    static boolean hasKind(YamlNode document, String... kinds) {
        return findText(document, "kind").filter(List.of(kinds)::contains).isPresent();
    }

    /** Follows {@code keys} through nested mappings. */
    static Optional<YamlNode> findNode(YamlNode root, String... keys) {
        Optional<YamlNode> node = Optional.of(root);
        for (String key : keys) {
            node = node.filter(parent -> parent.entries() != null).map(parent -> parent.findValue(key));
        }
        return node;
    }

    static Optional<String> findText(YamlNode root, String... keys) {
        return findNode(root, keys).map(YamlNode::text);
    }

    static List<YamlNode> listItems(YamlNode root, String... keys) {
        return findNode(root, keys).map(YamlNode::asList).orElse(List.of());
    }

    /** Omits the directory, so that the mesh does not depend on where it was imported. */
    static String formatLocation(YamlNode node) {
        return Formats.sanitizeText(Path.of(node.sourceName()).getFileName() + ":" + node.line());
    }

    static SourcedValue createValue(Object value, YamlNode origin) {
        return new SourcedValue(value, SourcedValue.CONFIGURED_PREFIX + formatLocation(origin));
    }
}
