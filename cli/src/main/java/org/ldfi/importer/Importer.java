package org.ldfi.importer;

import java.io.ByteArrayInputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.ldfi.meshfile.TextFile;
import org.ldfi.meshfile.YamlNode;
import org.ldfi.meshfile.YamlTreeBuilder;
import org.ldfi.model.InputException;

/** Recognises the format of a file by its content, and drafts a services file from it. */
public final class Importer {
    static final String EXPECTED_FORMATS = "expected a Docker Compose file, or traces in OTLP, Jaeger or Zipkin JSON";

    /** The tags with which an override file removes definitions. The tree of a YAML file does not keep tags. */
    private static final Pattern REMOVAL_TAG = Pattern.compile(": +!(reset|override)\\b");

    /**
     * @param text the services file
     * @param notes what the user should know, such as the services that get no faults
     * @param tasks what the user must still do; each is also a comment in {@code text}
     * @param extraFiles the text of each further file that the services file needs
     */
    public record Result(
            String text, int serviceCount, List<String> notes, List<String> tasks, Map<Path, String> extraFiles) {}

    private Importer() {}

    /**
     * @param output the path of the services file, in whose directory its commands will run
     * @param environment the variables for a Compose file, which take precedence over its {@code .env} file
     * @throws InputException if {@code source} is unreadable, malformed or of another format
     */
    public static Result importFile(Path source, Path output, Map<String, String> environment) {
        String sourceName = source.toString();
        try (TraceGrouper traces = new TraceGrouper(TraceGrouper.DEFAULT_BUFFER_SPAN_COUNT)) {
            if (!TraceFiles.canStream(source) || !TraceFiles.readSpans(source, traces::addSpan)) {
                // A pipe can be read only once, so its text must serve both formats.
                String text = TextFile.read(source);
                if (!TraceFiles.startsWithJson(text)
                        || !TraceParser.readSpans(
                                new ByteArrayInputStream(text.getBytes(StandardCharsets.UTF_8)),
                                sourceName,
                                traces::addSpan)) {
                    return importComposeFile(text, source, output, environment);
                }
            }
            return DraftWriter.writeDraft(
                    TraceDrafter.createDraft(traces, sourceName), "the traces in " + source.getFileName());
        }
    }

    private static Result importComposeFile(String text, Path source, Path output, Map<String, String> environment) {
        String sourceName = source.toString();
        String fileName = String.valueOf(source.getFileName());
        ComposeCommands commands = new ComposeCommands(source, output);
        YamlNode root = YamlTreeBuilder.parse(text, sourceName);
        String overrideText = commands.findUserOverride().map(TextFile::read).orElse("");
        // A project's template of an override file often has every line commented out.
        YamlNode override = overrideText
                        .lines()
                        .allMatch(line -> line.isBlank() || line.strip().startsWith("#"))
                ? null
                : YamlTreeBuilder.parse(
                        overrideText, commands.findUserOverride().orElseThrow().toString());
        ComposeFile composeFile = ComposeReader.readFile(root, override, ComposeVariables.load(source, environment));
        return DraftWriter.writeDraft(
                ComposeDrafter.createDraft(
                        composeFile, commands, REMOVAL_TAG.matcher(overrideText).find()),
                fileName);
    }
}
