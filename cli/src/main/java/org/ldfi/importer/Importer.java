package org.ldfi.importer;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.ldfi.meshfile.TextFile;
import org.ldfi.meshfile.YamlNode;
import org.ldfi.meshfile.YamlTreeBuilder;
import org.ldfi.model.InputException;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.json.JsonMapper;

/** Recognises the format of a file by its content, and drafts a services file from it. */
public final class Importer {
    static final String EXPECTED_FORMATS = "expected a Docker Compose file, or traces in OTLP, Jaeger or Zipkin JSON";

    /** Bounds the memory for a file of tiny values. Real traces without whitespace reach it at about 30 MiB. */
    private static final long MAX_TOKEN_COUNT = 4_000_000;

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
        String text = TextFile.read(source);
        String sourceName = source.toString();
        String fileName = String.valueOf(source.getFileName());
        if (Stream.of("{", "[", "//").anyMatch(text.stripLeading()::startsWith)) {
            List<TraceSpan> spans = new ArrayList<>();
            if (readSpans(text, sourceName, spans)) {
                return DraftWriter.writeDraft(TraceDrafter.createDraft(spans, sourceName), "the traces in " + fileName);
            }
        }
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

    /** Adds the spans of each JSON value in {@code text}. Returns false if the text is a Compose file in JSON instead. */
    private static boolean readSpans(String text, String sourceName, List<TraceSpan> spans) {
        ObjectReader reader = new JsonMapper(JsonFactory.builder()
                        .streamReadConstraints(StreamReadConstraints.builder()
                                .maxTokenCount(MAX_TOKEN_COUNT)
                                .build())
                        .build())
                .reader()
                .without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);
        try (JsonParser parser = reader.createParser(text)) {
            // Stepping into arrays covers a list of spans and a list of traces, and keeps one element in memory.
            for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
                if (token == JsonToken.START_ARRAY || token == JsonToken.END_ARRAY) {
                    continue;
                }
                String location =
                        sourceName + ":" + parser.currentTokenLocation().getLineNr();
                JsonNode value = reader.readTree(parser);
                if (value.path("services").isObject()) {
                    return false;
                }
                spans.addAll(TraceReader.readSpans(value, location));
            }
            return true;
        } catch (StreamConstraintsException e) {
            throw new InputException(sourceName + ": the JSON exceeds a limit: " + e.getOriginalMessage(), e);
        } catch (JacksonException e) {
            int line = e.getLocation() == null ? 1 : Math.max(1, e.getLocation().getLineNr());
            throw new InputException(sourceName + ":" + line + ": malformed JSON: " + e.getOriginalMessage(), e);
        }
    }
}
