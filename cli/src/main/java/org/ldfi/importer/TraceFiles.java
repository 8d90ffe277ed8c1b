package org.ldfi.importer;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.apache.commons.lang3.mutable.MutableBoolean;
import org.ldfi.model.InputException;
import org.ldfi.report.text.Formats;

/** Finds and opens trace files, which may be compressed with gzip. */
final class TraceFiles {
    private static final int BUFFER_BYTES = 1 << 16;
    private static final Pattern JSON_START = Pattern.compile("\uFEFF?\\s*+(?:[{\\[]|//)");

    private TraceFiles() {}

    static boolean startsWithJson(String text) {
        return JSON_START.matcher(text).lookingAt();
    }

    /** Returns whether {@code source} is a directory or a regular file of JSON. It consumes nothing of a pipe. */
    static boolean canStream(Path source) {
        if (!Files.isRegularFile(source)) {
            return Files.isDirectory(source);
        }
        try (InputStream file = Files.newInputStream(source);
                InputStream input = decompressStream(file)) {
            return startsWithJson(new String(input.readNBytes(BUFFER_BYTES), UTF_8));
        } catch (IOException e) {
            throw createReadError(source, e);
        }
    }

    /**
     * Passes each span of a file or directory to {@code consumer}. Returns false if {@code source} is a Compose file.
     *
     * @throws InputException if {@code source} has no span. In a directory, the file of an idle instance may be empty
     */
    static boolean readSpans(Path source, Consumer<TraceSpan> consumer) {
        List<Path> files = listFiles(source);
        MutableBoolean hasSpan = new MutableBoolean();
        for (Path path : files) {
            // The stream of Files.newInputStream seeks, which a pipe does not allow.
            try (InputStream file = new FileInputStream(path.toFile());
                    InputStream input = decompressStream(file)) {
                if (!TraceParser.readSpans(input, path.toString(), consumer.andThen(span -> hasSpan.setTrue()))) {
                    if (path.equals(source)) {
                        return false;
                    }
                    throw new InputException(path + ": a directory must hold only traces, but this is a Compose file");
                }
            } catch (IOException e) {
                throw createReadError(path, e);
            }
        }
        if (hasSpan.isFalse()) {
            throw new InputException(source + ": " + describeEmptySource(source, files.size())
                    + "; expected traces in OTLP, Jaeger or Zipkin JSON");
        }
        return true;
    }

    private static String describeEmptySource(Path source, int fileCount) {
        if (!Files.isDirectory(source)) {
            return Files.isRegularFile(source) && source.toFile().length() == 0
                    ? "the file is empty"
                    : "the file has no span";
        }
        return fileCount == 0
                ? "the directory has no file"
                : "the directory has " + Formats.formatCount(fileCount, "file") + " and no span";
    }

    /** Omits hidden files, such as {@code .DS_Store}. */
    static List<Path> listFiles(Path source) {
        try (Stream<Path> paths = Files.walk(source, FileVisitOption.FOLLOW_LINKS)) {
            return paths.filter(path -> !Files.isDirectory(path) && !("/" + source.relativize(path)).contains("/."))
                    .sorted()
                    .toList();
        } catch (IOException | UncheckedIOException e) {
            throw createReadError(source, e);
        }
    }

    private static InputStream decompressStream(InputStream file) throws IOException {
        InputStream input = new BufferedInputStream(file, BUFFER_BYTES);
        input.mark(2);
        int firstByte = input.read();
        int magic = firstByte | (input.read() << 8);
        input.reset();
        return magic == GZIPInputStream.GZIP_MAGIC ? new GZIPInputStream(input, BUFFER_BYTES) : input;
    }

    private static InputException createReadError(Path path, Exception cause) {
        return new InputException(path + ": cannot read the file: " + cause, cause);
    }
}
