package org.ldfi.report.store;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.ldfi.files.Checksums;
import org.ldfi.model.InputException;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.util.DefaultIndenter;
import tools.jackson.core.util.DefaultPrettyPrinter;
import tools.jackson.core.util.Separators;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.node.ObjectNode;

/**
 * JSON documents that start with {@code format_version} and end with {@code checksum}, and JSON Lines files whose first
 * line holds the version. The documents of releases before 0.4.0 have no checksum.
 */
public final class VersionedJson {
    static final int FORMAT_VERSION = 1;

    private static final String VERSION_KEY = "format_version";
    private static final String CHECKSUM_KEY = "checksum";

    private VersionedJson() {}

    public static void writeDocument(Path file, Object value) {
        ObjectNode document = createHeader().setAll(StoreJson.MAPPER.<ObjectNode>valueToTree(value));
        writeTree(file, document.put(CHECKSUM_KEY, computeChecksum(document)));
    }

    public static void writeWithoutChecksum(Path file, Object value) {
        writeTree(file, createHeader().setAll(StoreJson.MAPPER.<ObjectNode>valueToTree(value)));
    }

    private static void writeTree(Path file, ObjectNode document) {
        DefaultPrettyPrinter printer = new DefaultPrettyPrinter(Separators.createDefaultInstance()
                .withObjectNameValueSpacing(Separators.Spacing.AFTER)
                .withArrayEmptySeparator("")
                .withObjectEmptySeparator(""));
        printer.indentArraysWith(DefaultIndenter.SYSTEM_LINEFEED_INSTANCE);
        AtomicFiles.write(file, output -> {
            StoreJson.MAPPER.writer().with(printer).writeValue(output, document);
            output.write('\n');
        });
    }

    public static <T> T readDocument(Path file, Class<T> type) {
        return readDocument(file, type, value -> {});
    }

    /** Passes a document without a checksum to {@code fallbackCheck}. */
    static <T> T readDocument(Path file, Class<T> type, Consumer<T> fallbackCheck) {
        try (InputStream input = OutputFiles.openFile(file)) {
            JsonNode document = StoreJson.MAPPER.readTree(input);
            checkVersion(file, document.path(VERSION_KEY).asInt(0));
            JsonNode checksum = ((ObjectNode) document).remove(CHECKSUM_KEY);
            if (checksum != null && !computeChecksum(document).equals(checksum.asString(""))) {
                throw new InputException(file + ": the file is damaged: its content does not match its " + CHECKSUM_KEY
                        + "; restore it, or delete it and repeat the 'ldfi run' command");
            }
            T value = StoreJson.MAPPER.treeToValue(document, type);
            if (checksum == null) {
                fallbackCheck.accept(value);
            }
            return value;
        } catch (IOException | JacksonException e) {
            throw createReadError(file, e);
        }
    }

    static void writeLines(Path file, Stream<?> values) {
        AtomicFiles.write(file, output -> {
            try (JsonGenerator generator = StoreJson.MAPPER
                    .writer()
                    .without(SerializationFeature.FLUSH_AFTER_WRITE_VALUE)
                    .withRootValueSeparator("\n")
                    .createGenerator(output)) {
                generator.writeTree(createHeader());
                values.forEachOrdered(generator::writePOJO);
            }
            output.write('\n');
        });
    }

    static <T> void readLines(Path file, Class<T> type, Consumer<T> consumer) {
        ObjectReader reader = StoreJson.MAPPER.reader().without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);
        ObjectReader lineReader = reader.forType(type);
        try (JsonParser parser = reader.createParser(OutputFiles.openFile(file))) {
            JsonNode header = reader.readTree(parser);
            checkVersion(file, header == null ? 0 : header.path(VERSION_KEY).asInt(0));
            while (parser.nextToken() != null) {
                consumer.accept(lineReader.readValue(parser));
            }
        } catch (IOException | JacksonException e) {
            throw createReadError(file, e);
        }
    }

    static void checkVersion(Path file, int version) {
        checkVersion(file, version, FORMAT_VERSION);
    }

    static void checkVersion(Path file, int version, int expectedVersion) {
        if (version != expectedVersion) {
            throw new InputException(
                    file + ": unsupported format_version " + version + "; this release reads " + expectedVersion);
        }
    }

    public static InputException createReadError(Path file, Exception cause) {
        if (cause instanceof JacksonException malformed) {
            int line = malformed.getLocation() == null
                    ? 0
                    : malformed.getLocation().getLineNr();
            return new InputException(
                    file + (line > 0 ? ":" + line : "") + ": the file is damaged: " + malformed.getOriginalMessage(),
                    cause);
        }
        return new InputException(file + ": cannot read the file: " + cause, cause);
    }

    /** Covers the keys and values in their order, and not the white space. */
    private static String computeChecksum(JsonNode document) {
        return HexFormat.of()
                .toHexDigits(Checksums.computeChecksum(ByteBuffer.wrap(StoreJson.MAPPER.writeValueAsBytes(document))));
    }

    private static ObjectNode createHeader() {
        return StoreJson.MAPPER.createObjectNode().put(VERSION_KEY, FORMAT_VERSION);
    }
}
