package org.ldfi.targets.http;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.InputException;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/**
 * Keeps the results of two builds out of one verdict. Checksums of the {@link CodeFiles} can show that the code has changed, but
 * never that it has not: a library or an image may be anywhere. So only a {@code build_id} lets results be reused. Thread-safe.
 */
final class CodePin {
    private static final int FORMAT_VERSION = 3;
    private static final long UNREADABLE = -1;

    private final ServicesFile file;
    private final long creationTimeMs = System.currentTimeMillis();

    /** The pinned files, without those that a command has written, which each start may write again. */
    private final Map<String, Long> inputChecksums = new TreeMap<>();

    private record Content(int version, Map<String, Long> checksums) {}

    CodePin(ServicesFile file) {
        this.file = file;
    }

    /** Creates {@code pinFile} for a new search. For a resumed one, returns why its results are invalid, or null. */
    synchronized @Nullable String pinCode(Path pinFile, boolean isResumed) {
        Map<String, Long> checksums = new TreeMap<>();
        new CodeFiles(file).getPaths().forEach(path -> checksums.put(path.toString(), computeChecksum(path)));
        checksums.forEach((path, checksum) -> {
            if (file.buildId() == null && Path.of(path).toFile().lastModified() < creationTimeMs) {
                inputChecksums.putIfAbsent(path, checksum);
            }
        });
        if (isResumed) {
            return file.buildId() == null
                    ? "the services' code may have changed since the earlier results; a 'build_id' command lets campaigns resume"
                    : compareWithPin(pinFile);
        }
        try {
            byte[] json = JsonMapper.shared().writeValueAsBytes(new Content(FORMAT_VERSION, checksums));
            Files.write(pinFile, json, StandardOpenOption.CREATE, StandardOpenOption.SYNC);
            return null;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Throws an {@link InputException} if the code has changed since it was pinned. */
    synchronized void checkUnchanged() {
        String change = findChange(inputChecksums);
        if (change != null) {
            throw new InputException(
                    file.sourceName() + ": " + change + " during the campaign, so its runs may be of two builds;"
                            + " repeat the command or, if the services do not use that file, add a 'build_id' command");
        }
    }

    private static @Nullable String compareWithPin(Path pinFile) {
        if (!Files.exists(pinFile)) {
            return "the earlier results are from another release of ldfi";
        }
        try {
            Content content = JsonMapper.shared().readValue(pinFile, Content.class);
            return content.version() == FORMAT_VERSION && content.checksums() != null
                    ? findChange(content.checksums())
                    : "the earlier results are from another release of ldfi";
        } catch (JacksonException e) {
            return pinFile + " is damaged";
        }
    }

    private static @Nullable String findChange(Map<String, Long> checksums) {
        return checksums.entrySet().stream()
                .filter(entry ->
                        !Long.valueOf(computeChecksum(Path.of(entry.getKey()))).equals(entry.getValue()))
                .map(entry -> entry.getKey() + " has changed")
                .findFirst()
                .orElse(null);
    }

    static long computeChecksum(Path path) {
        try (CheckedInputStream input = new CheckedInputStream(Files.newInputStream(path), new CRC32C())) {
            input.transferTo(OutputStream.nullOutputStream());
            return input.getChecksum().getValue();
        } catch (IOException e) {
            return UNREADABLE;
        }
    }
}
