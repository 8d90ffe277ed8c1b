package org.ldfi.meshfile;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.MeshDocument;
import org.ldfi.model.ScopeLimit;
import org.snakeyaml.engine.v2.api.Dump;
import org.snakeyaml.engine.v2.api.DumpSettings;
import tools.jackson.databind.json.JsonMapper;

/** Mesh files in YAML or JSON. Invalid input gives an {@code InputException} that names the source and line. */
public final class MeshFile {
    /** Starts a file that was imported from traces. */
    public static final String IMPORT_MARKER = "# Written by 'ldfi mesh import'.";

    private static final int LINE_WIDTH = 160;

    private MeshFile() {}

    /** Returns what a verdict on {@code text} must state if that was imported from traces. */
    public static Optional<ScopeLimit> findImportLimit(String text) {
        return Optional.of(
                        new ScopeLimit(
                                "imported-model",
                                "",
                                "the real system: this is a model that was imported from traces, and the reports list the assumed values of each finding"))
                .filter(limit -> text.contains(IMPORT_MARKER));
    }

    public static Mesh read(Path file) {
        return parseInput(readText(file), file.toString());
    }

    /** Returns the file's text for {@link #parse}. */
    public static String readText(Path file) {
        return TextFile.read(file);
    }

    /** Parses a file that a user supplies: as {@link #parse}, and it also refuses a misspelt counter. */
    public static Mesh parseInput(String text, String sourceName) {
        return parseInputDocument(text, sourceName).selectFlow(null);
    }

    /** As {@link #parseInput}, with every flow and scope. */
    public static MeshDocument parseInputDocument(String text, String sourceName) {
        CounterNames counterNames = new CounterNames();
        MeshDocument document = new MeshReader(YamlTreeBuilder.parse(text, sourceName), counterNames).readDocument();
        counterNames.checkTestedNames();
        return document;
    }

    /**
     * Parses any mesh with one flow that can run, such as the one that a stored campaign has pinned. Error messages start with
     * {@code sourceName}.
     */
    public static Mesh parse(String text, String sourceName) {
        return parseDocument(text, sourceName).selectFlow(null);
    }

    /** As {@link #parse}, with every flow and scope. */
    public static MeshDocument parseDocument(String text, String sourceName) {
        return new MeshReader(YamlTreeBuilder.parse(text, sourceName), new CounterNames()).readDocument();
    }

    /** Returns YAML that parses to an equal mesh. */
    public static String formatYaml(Mesh mesh) {
        return formatYaml(new MeshDocument(List.of(mesh), List.of()));
    }

    /** Returns YAML that parses to an equal document. */
    public static String formatYaml(MeshDocument document) {
        return new Dump(DumpSettings.builder().setWidth(LINE_WIDTH).build()).dumpToString(MeshWriter.toTree(document));
    }

    /** Returns compact JSON for a content digest: comments, layout, anchors and explicit defaults do not change it. */
    public static String formatJson(Mesh mesh) {
        return JsonMapper.shared().writeValueAsString(MeshWriter.toTree(new MeshDocument(List.of(mesh), List.of())));
    }
}
