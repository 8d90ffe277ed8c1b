package org.ldfi.meshfile;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.ldfi.model.InputException;
import org.ldfi.model.Request;

/**
 * Reads sampled requests from JSON Lines. Each line is read like an item of a mesh file's {@code requests}, so values
 * are strings as written and need no quotes. Comments start with {@code #} or {@code //}.
 */
public final class RequestsFile {
    private static final Pattern SKIPPED_LINE = Pattern.compile("\\s*+((#|//).*)?", Pattern.DOTALL);
    /** A comment after the object. It has no brace, so it cannot start inside a value. */
    private static final Pattern TRAILING_COMMENT = Pattern.compile("(?<=})\\s*+//[^}]*+$");
    /** Group 1 is a curly quote that starts a key or a value. The other alternatives skip quoted strings and a comment. */
    private static final Pattern OPENING_QUOTE =
            Pattern.compile("[{,:]\\s*+(?:\"(?:[^\"\\\\]++|\\\\.)*+\"|(?:'[^']*+')++|([\\x{2018}-\\x{201F}]))|\\s#.*");

    private RequestsFile() {}

    public static List<Request> read(Path file) {
        return parse(TextFile.read(file), file.toString());
    }

    public static List<Request> parse(String text, String sourceName) {
        List<Request> requests = new ArrayList<>();
        List<String> lines = text.lines().toList();
        for (int index = 0; index < lines.size(); index++) {
            if (!SKIPPED_LINE.matcher(lines.get(index)).matches()) {
                String line = TRAILING_COMMENT.matcher(lines.get(index).strip()).replaceFirst("");
                if (!line.startsWith("{")) {
                    throw new InputException(sourceName + ":" + (index + 1)
                            + ": expected one JSON object on each line, such as {\"device\": \"tv\"}");
                }
                if (OPENING_QUOTE.matcher(line).results().anyMatch(match -> match.group(1) != null)) {
                    throw new InputException(
                            sourceName + ":" + (index + 1)
                                    + ": a key or value starts with a curly quote; use straight quotes, as in {\"device\": \"tv\"}");
                }
                requests.add(readRequest(YamlTreeBuilder.parse(line, sourceName, index + 1)));
            }
        }
        if (requests.isEmpty()) {
            throw new InputException(sourceName + ": the file has no requests; expected one JSON object on each line");
        }
        return List.copyOf(requests);
    }

    /** Reads the {@code requests} list of a mesh or services file. */
    public static List<Request> readRequests(YamlNode node) {
        List<Request> requests =
                node.asList().stream().map(RequestsFile::readRequest).toList();
        if (requests.isEmpty()) {
            throw node.createError("'requests' is empty; remove the key to run one request with no attributes");
        }
        return requests;
    }

    private static Request readRequest(YamlNode node) {
        Map<String, String> attributes = new HashMap<>();
        node.asMapping().forEach((key, entry) -> {
            String value = entry.value().asString();
            // YAML reads {device:tv} as one key with no value.
            if (value.isEmpty() && (key.contains(":") || key.contains("="))) {
                throw entry.key()
                        .createError(
                                "attribute " + YamlNode.quote(key) + " has no value; write KEY: VALUE, with a space");
            }
            attributes.put(key, value);
        });
        return new Request(attributes);
    }
}
