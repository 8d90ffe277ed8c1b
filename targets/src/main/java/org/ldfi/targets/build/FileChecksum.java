package org.ldfi.targets.build;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;

/** The checksum of a file at one time. The file is read again only after its attributes have changed. */
final class FileChecksum {
    private final Path path;
    private final String value;
    private Map<String, Object> attributes;

    FileChecksum(Path path) {
        this.path = path;
        this.attributes = readAttributes(path);
        this.value = computeChecksum(path);
    }

    String getValue() {
        return value;
    }

    boolean isUnchanged() {
        Map<String, Object> currentAttributes = readAttributes(path);
        if (!currentAttributes.equals(attributes) && !computeChecksum(path).equals(value)) {
            return false;
        }
        attributes = currentAttributes;
        return true;
    }

    /** A deployment may preserve the modification time, but not the time of the last status change. */
    private static Map<String, Object> readAttributes(Path path) {
        try {
            return Files.readAttributes(path, "unix:ctime,size,ino");
        } catch (IOException e) {
            return Map.of();
        }
    }

    private static String computeChecksum(Path path) {
        // An interrupt would close a channel, but does not affect this stream.
        try (CheckedInputStream input = new CheckedInputStream(new FileInputStream(path.toFile()), new CRC32C())) {
            input.transferTo(OutputStream.nullOutputStream());
            return Long.toHexString(input.getChecksum().getValue());
        } catch (IOException e) {
            return "unreadable";
        }
    }
}
