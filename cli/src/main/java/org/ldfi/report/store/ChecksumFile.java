package org.ldfi.report.store;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.ldfi.model.InputException;

/**
 * The content of {@code checksums.json}. Without it, a list that a failed copy has truncated would look complete.
 *
 * @param crc32c the checksum of each file, in hexadecimal, by file name
 * @param hasComparison whether the result was stored with the open findings of a baseline. The reports rewrite that file
 */
record ChecksumFile(Map<String, String> crc32c, @OptionalKey boolean hasComparison) {
    private static final String FILE_NAME = CampaignDirectory.CHECKSUMS_FILE;

    static void writeChecksums(Path directory, List<Path> files, boolean hasComparison) {
        Map<String, String> checksums = new TreeMap<>();
        files.forEach(file -> checksums.put(file.getFileName().toString(), computeChecksum(file)));
        VersionedJson.writeDocument(directory.resolve(FILE_NAME), new ChecksumFile(checksums, hasComparison));
    }

    static boolean requiresComparison(Path directory) {
        Path file = directory.resolve(FILE_NAME);
        return Files.exists(file)
                && VersionedJson.readDocument(file, ChecksumFile.class).hasComparison();
    }

    static boolean containsFile(Path directory, String name) {
        return readChecksums(directory).containsKey(name);
    }

    private static Map<String, String> readChecksums(Path directory) {
        return VersionedJson.readDocument(directory.resolve(FILE_NAME), ChecksumFile.class)
                .crc32c();
    }

    /** Throws an {@link InputException} if file {@code name} has changed since {@link #writeChecksums}. */
    static void verifyFile(Path directory, String name) {
        Path file = directory.resolve(name);
        if (!computeChecksum(file).equals(readChecksums(directory).get(name))) {
            throw new InputException(file + ": the file is damaged: its checksum differs from that in " + FILE_NAME
                    + "; restore it, or delete " + CampaignDirectory.RESULT_FILE
                    + " and repeat the 'ldfi run' command");
        }
    }

    private static String computeChecksum(Path file) {
        CRC32C checksum = new CRC32C();
        try (InputStream input = OutputFiles.openFile(file)) {
            input.transferTo(new CheckedOutputStream(OutputStream.nullOutputStream(), checksum));
        } catch (IOException e) {
            throw VersionedJson.createReadError(file, e);
        }
        return HexFormat.of().toHexDigits((int) checksum.getValue());
    }
}
