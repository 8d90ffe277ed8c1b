package org.ldfi.importer;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.ldfi.mesh.MeshDocument;
import org.ldfi.meshfile.MeshFile;
import org.ldfi.meshfile.TextFile;
import org.ldfi.meshfile.YamlNode;
import org.ldfi.meshfile.YamlTreeBuilder;
import org.ldfi.model.InputException;

/** Builds a mesh file from traces and configuration. Equal input gives an equal file. */
public final class MeshImporter {
    /**
     * @param text the mesh file, which starts with {@link MeshFile#IMPORT_MARKER}
     * @param omissions what the mesh does not express; each is also a comment in {@code text}
     */
    public record Result(
            String text, MeshDocument document, long traceCount, long assumedCount, List<String> omissions) {}

    static final String OMISSION_PREFIX = "# Not expressed: ";

    private MeshImporter() {}

    /** Returns whether {@code text} is as an import wrote it, apart from its line ends. */
    public static boolean isUneditedImport(String text) {
        String normalizedText = text.replace("\r\n", "\n");
        return normalizedText.startsWith(formatFirstLine(normalizedText.substring(normalizedText.indexOf('\n') + 1)));
    }

    static String describeRemovedFlow(String name) {
        return "the flow " + name + " is removed by an override";
    }

    private static String formatFirstLine(String content) {
        CRC32C checksum = new CRC32C();
        checksum.update(content.getBytes(StandardCharsets.UTF_8));
        return MeshFile.IMPORT_MARKER + " Checksum: " + Long.toHexString(checksum.getValue()) + "\n";
    }

    /** @throws InputException if a file is unreadable or malformed, or the result is no valid mesh */
    public static Result importMesh(List<Path> traceSources, List<Path> configSources, @Nullable Path overridesFile) {
        YamlNode overrides = overridesFile == null
                ? null
                : YamlTreeBuilder.parse(TextFile.read(overridesFile), overridesFile.toString());
        List<ConfigNode> documents = ConfigFiles.readDocuments(configSources);
        TraceProfile traces = TraceProfiler.readProfile(traceSources, Set.of());
        Set<String> omissions = new TreeSet<>(traces.omissions());
        Map<String, Object> mesh = MeshDrafter.buildMesh(traces, omissions);
        MeshConfiguration.applyDocuments(mesh, traces, documents, omissions);
        Set<String> flowNames =
                Set.copyOf(MeshConfiguration.getChildren(mesh, "flows").keySet());
        MeshOverrides.applyToMesh(mesh, overrides);
        flowNames.stream()
                .filter(name -> !(mesh.get("flows") instanceof Map<?, ?> flows && flows.containsKey(name)))
                .forEach(name -> omissions.add(describeRemovedFlow(name)));
        String body = MeshText.formatMesh(mesh);
        String content =
                "# Calls and their order are observed. An assumed value is the pessimistic one. Put corrections into an --overrides file.\n"
                        + omissions.stream()
                                .map(omission -> OMISSION_PREFIX + omission + ".\n")
                                .collect(Collectors.joining())
                        + body;
        String text = formatFirstLine(content) + content;
        return new Result(
                text,
                MeshFile.parseInputDocument(
                        text, overridesFile == null ? "the imported mesh" : "the imported mesh with " + overridesFile),
                traces.traceCount(),
                body.lines()
                        .filter(line -> line.contains("  # " + SourcedValue.ASSUMED)
                                || line.contains("; " + SourcedValue.ASSUMED))
                        .count(),
                List.copyOf(omissions));
    }
}
