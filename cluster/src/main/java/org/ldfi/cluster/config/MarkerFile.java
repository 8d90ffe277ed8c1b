package org.ldfi.cluster.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.ldfi.files.SyncedFiles;

/** An empty file in {@code run/} whose presence records a fact. A read-only cluster directory records none. */
public enum MarkerFile {
    /** A coordinator of this directory has had a log, so empty disks do not mean that the cluster is new. */
    LOG_CREATED("log-created"),
    /** The {@code min_workers} of {@code cluster.json} has changed, and may not be in the log yet. */
    MIN_WORKERS_PENDING("min-workers-pending"),
    /** The same for a default value, which must not count the workers that the log names as retired. */
    DEFAULT_MIN_WORKERS_PENDING("default-min-workers-pending");

    private final String fileName;

    MarkerFile(String fileName) {
        this.fileName = fileName;
    }

    public boolean exists(ClusterDirectory directory) {
        return Files.exists(getFile(directory));
    }

    public void create(ClusterDirectory directory) throws IOException {
        if (Files.isWritable(directory.root()) && !exists(directory)) {
            SyncedFiles.createDirectories(directory.getRunDirectory());
            SyncedFiles.writeFile(getFile(directory), output -> {});
        }
    }

    public void delete(ClusterDirectory directory) throws IOException {
        if (Files.isWritable(directory.root()) && Files.deleteIfExists(getFile(directory))) {
            SyncedFiles.syncFile(directory.getRunDirectory());
        }
    }

    private Path getFile(ClusterDirectory directory) {
        return directory.getRunDirectory().resolve(fileName);
    }
}
