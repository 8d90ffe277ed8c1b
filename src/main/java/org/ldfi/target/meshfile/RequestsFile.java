package org.ldfi.target.meshfile;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.ldfi.model.InputException;
import org.ldfi.model.Request;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.TokenStreamLocation;
import tools.jackson.databind.json.JsonMapper;

/** Reads sampled requests from JSON Lines. Numbers, booleans and null are strings as written, as in a mesh file. */
public final class RequestsFile {
    private RequestsFile() {}

    public static List<Request> read(Path file) {
        return parse(TextFile.read(file), file.toString());
    }

    public static List<Request> parse(String text, String sourceName) {
        List<Request> requests = new ArrayList<>();
        try (JsonParser parser = JsonMapper.shared().createParser(text)) {
            while (parser.nextToken() != null) {
                requests.add(readRequest(parser, sourceName));
            }
        } catch (JacksonException exception) {
            TokenStreamLocation location = exception.getLocation();
            String line = location == null ? "" : ":" + location.getLineNr();
            throw new InputException(
                    sourceName + line + ": malformed JSON: " + exception.getOriginalMessage(), exception);
        }
        if (requests.isEmpty()) {
            throw new InputException(sourceName + ": the file has no requests; expected one JSON object on each line");
        }
        return List.copyOf(requests);
    }

    /** Reads the {@code requests} list of a mesh file or services file. */
    public static List<Request> readRequests(YamlNode node) {
        List<Request> requests = new ArrayList<>();
        for (YamlNode request : node.asList()) {
            Map<String, String> attributes = new HashMap<>();
            request.asMapping()
                    .forEach((key, entry) -> attributes.put(key, entry.value().asString()));
            requests.add(new Request(attributes));
        }
        if (requests.isEmpty()) {
            throw node.createError("'requests' is empty; remove the key to run one request with no attributes");
        }
        return requests;
    }

    private static Request readRequest(JsonParser parser, String sourceName) {
        if (parser.currentToken() != JsonToken.START_OBJECT) {
            throw createError(
                    parser, sourceName, "expected one JSON object on each line, such as {\"device\": \"tv\"}");
        }
        Map<String, String> attributes = new HashMap<>();
        for (String key = parser.nextName(); key != null; key = parser.nextName()) {
            if (!parser.nextToken().isScalarValue()) {
                throw createError(parser, sourceName, "attribute '" + key + "' must be a string, number or boolean");
            }
            if (attributes.put(key, parser.getString()) != null) {
                throw createError(parser, sourceName, "duplicate attribute '" + key + "'");
            }
        }
        return new Request(attributes);
    }

    private static InputException createError(JsonParser parser, String sourceName, String message) {
        return new InputException(
                sourceName + ":" + parser.currentTokenLocation().getLineNr() + ": " + message);
    }
}
