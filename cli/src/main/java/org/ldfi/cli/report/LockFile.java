package org.ldfi.cli.report;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.ldfi.report.compare.Acceptance;
import org.ldfi.report.compare.Pin;
import org.ldfi.report.store.VersionedJson;

/**
 * The content of the lock file beside a file of accepted findings. Only {@code ldfi accept} writes it.
 *
 * @param pins by the id of the entry
 */
record LockFile(SortedMap<String, Pin> pins) {
    static Path getPath(Path acceptedFile) {
        return Path.of(acceptedFile + ".lock");
    }

    /** Reads the pins of {@code acceptances}, and drops those of deleted entries. */
    static LockFile read(Path acceptedFile, List<Acceptance> acceptances) {
        SortedMap<String, Pin> pins = new TreeMap<>();
        if (Files.exists(getPath(acceptedFile))) {
            pins.putAll(VersionedJson.readDocument(getPath(acceptedFile), LockFile.class)
                    .pins());
        }
        pins.keySet().retainAll(acceptances.stream().map(Acceptance::id).collect(Collectors.toSet()));
        return new LockFile(pins);
    }

    /** Writes no checksum, so that version control can merge the pins of two branches. */
    void write(Path file) {
        VersionedJson.writeWithoutChecksum(file, this);
    }
}
