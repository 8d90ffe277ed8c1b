package org.ldfi.importer;

import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.apache.commons.lang3.Strings;
import org.ldfi.meshfile.TextFile;
import org.ldfi.meshfile.YamlNode;
import org.ldfi.meshfile.YamlTreeBuilder;
import org.ldfi.model.InputException;

/** Reads the documents of configuration files. */
final class ConfigFiles {
    private static final Pattern FILE_NAME = Pattern.compile("(?is).*\\.(ya?ml|json|properties)");
    /** Maven replaces a value such as {@code @project.version@} before Spring reads it. No YAML scalar can start like that. */
    private static final Pattern MAVEN_PLACEHOLDER =
            Pattern.compile("(?m)^([ \\t-]*+(?:[\\w.\\[\\]-]++:[ \\t]++)?)(@[\\w.-]++@[^'\\r\\n]*+)$");

    private ConfigFiles() {}

    /**
     * Returns the documents in {@code sources}, which are files or directories, by the name of their file. The items of a Kubernetes
     * {@code List} count as documents.
     */
    static List<ConfigNode> readDocuments(List<Path> sources) {
        Map<Path, List<ConfigNode>> documentsByFile =
                new TreeMap<>(Comparator.<Path, String>comparing(path -> String.valueOf(path.getFileName()))
                        .thenComparing(Comparator.naturalOrder()));
        for (Path source : sources) {
            long documentCount = TraceFiles.listFiles(source).stream()
                    .filter(path -> path.equals(source)
                            || FILE_NAME.matcher(path.toString()).matches())
                    .mapToLong(path -> documentsByFile
                            .computeIfAbsent(path.toAbsolutePath().normalize(), key -> parseDocuments(path))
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
                        document.hasKind("List") ? document.listItems("items").stream() : Stream.of(document))
                .toList();
    }

    private static List<ConfigNode> parseDocuments(Path path) {
        String text = TextFile.read(path);
        List<YamlNode> documents = Strings.CI.endsWith(path.toString(), ".properties")
                ? SpringProperties.parseProperties(text, path.toString())
                : parseYaml(text, path);
        return documents.stream()
                .map(ConfigNode::new)
                .filter(document -> !document.isNull())
                .toList();
    }

    private static List<YamlNode> parseYaml(String text, Path path) {
        try {
            return YamlTreeBuilder.parseAll(MAVEN_PLACEHOLDER.matcher(text).replaceAll("$1'$2'"), path.toString());
        } catch (InputException e) {
            throw text.contains("{{")
                    ? new InputException(
                            e.getMessage() + "; if the file is a template, pass the output of 'helm template' instead",
                            e)
                    : e;
        }
    }

    /** Returns the first service that {@code declaredNames} has, or else the name of the file of {@code document} or of its nearest directory. */
    static Optional<String> findOwner(ConfigNode document, Stream<String> declaredNames, Set<String> serviceNames) {
        Stream<String> pathNames = Stream.iterate(document.getFile(), Objects::nonNull, Path::getParent)
                .map(path -> StringUtils.substringBefore(String.valueOf(path.getFileName()), '.'));
        return Stream.concat(declaredNames, pathNames)
                .map(MeshNames::formatName)
                .filter(serviceNames::contains)
                .findFirst();
    }

    static String describeMissingOwner(ConfigNode document) {
        return document.formatLocation()
                + ": neither this file nor its path names a traced service; put it into a directory with the name of its service";
    }
}
