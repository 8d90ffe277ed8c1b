package org.ldfi.cluster.store;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Properties;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.ratis.server.storage.RaftStorageDirectory;
import org.ldfi.files.SyncedFiles;

/** The storage directory of one Ratis group. */
record RaftFiles(Path root) {
    /** The name of the directory until Ratis first starts on it. */
    static final String UNSTARTED_GROUP_NAME = "group";

    static final String OPEN_SEGMENT_PREFIX = "log_inprogress_";

    Path getSegmentDirectory() {
        return root.resolve(RaftStorageDirectory.CURRENT_DIR_NAME);
    }

    Path getClosedSegment(long firstIndex, long lastIndex) {
        return getSegmentDirectory().resolve("log_" + firstIndex + "-" + lastIndex);
    }

    SnapshotFiles getSnapshots() {
        return new SnapshotFiles(root.resolve(RaftStorageDirectory.STATE_MACHINE_DIR_NAME));
    }

    /** Returns the names of the segments, the snapshots and the files beside them. */
    Set<String> listLogFileNames() {
        return Stream.of(getSegmentDirectory(), getSnapshots().directory())
                .flatMap(directory -> Stream.ofNullable(directory.toFile().list()))
                .flatMap(Stream::of)
                .collect(Collectors.toSet());
    }

    /** Returns the directory in which Ratis receives a snapshot. */
    Path getTemporaryDirectory() {
        return root.resolve(RaftStorageDirectory.TMP_DIR_NAME);
    }

    /** Returns 0 for an unreadable file. A term that is too high is safe, and {@link CommitMark} bounds a low one. */
    long readTerm() throws IOException {
        Properties properties = new Properties();
        try (InputStream input = Files.newInputStream(getMetadataFile())) {
            properties.load(input);
            return Long.parseLong(properties.getProperty("term"));
        } catch (IllegalArgumentException | NoSuchFileException e) {
            return 0;
        }
    }

    /** Rewrites the metadata, so that Ratis reads no file without a checksum that an earlier run wrote. */
    void writeMetadata(long term, String votedFor) throws IOException {
        // Ratis takes the configuration from the log or, failing that, from its group.
        Files.deleteIfExists(getSegmentDirectory().resolve("raft-meta.conf"));
        Properties properties = new Properties();
        properties.setProperty("term", Long.toString(term));
        properties.setProperty("votedFor", votedFor);
        SyncedFiles.writeFile(getMetadataFile(), output -> properties.store(output, null));
    }

    private Path getMetadataFile() {
        return getSegmentDirectory().resolve("raft-meta");
    }
}
