package org.ldfi.cluster.node;

import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.ldfi.cluster.config.ClusterConfig;
import org.ldfi.cluster.config.ClusterDirectory;
import org.ldfi.cluster.config.MarkerFile;
import org.ldfi.cluster.store.LogStore;
import org.ldfi.files.SyncedFiles;
import org.ldfi.model.InputException;

/**
 * The file {@code run/NAME.data-dir}, which names the data directory that a coordinator last used, or that a backup was
 * last restored into. Every command that is given no {@code --data-dir} uses that directory.
 */
public record DataDirectoryRecord(ClusterDirectory directory, String nodeName) {
    /** Returns the recorded data directory even if it is missing, since it may not be mounted yet; or else the default one. */
    public Path findDataDirectory() throws IOException {
        Path defaultDirectory = directory.getDataDirectory(nodeName);
        if (!Files.exists(getFile())) {
            return defaultDirectory;
        }
        String content = new String(Files.readAllBytes(getFile()), StandardCharsets.UTF_8);
        File recorded = new File(content);
        boolean isDamaged = !recorded.isAbsolute() || content.contains("\0");
        return isDamaged ? defaultDirectory : recorded.toPath();
    }

    /** Records {@code dataDirectory}, unless the cluster directory is read-only. */
    public void recordDataDirectory(Path dataDirectory) throws IOException {
        if (!Files.isWritable(directory.root())) {
            return;
        }
        if (dataDirectory.toAbsolutePath().normalize().equals(directory.getDataDirectory(nodeName))) {
            // The default directory moves with a copy of the cluster directory.
            Files.deleteIfExists(getFile());
        } else if (!dataDirectory.toAbsolutePath().equals(findDataDirectory())) {
            SyncedFiles.createDirectories(directory.getRunDirectory());
            byte[] content = dataDirectory.toAbsolutePath().toString().getBytes(StandardCharsets.UTF_8);
            SyncedFiles.writeFile(getFile(), output -> output.write(content));
        }
    }

    /** Records {@code dataDirectory}, or throws if a backup was restored for this coordinator into another one. */
    void recordStart(Path dataDirectory) throws IOException {
        ClusterConfig config = directory.readConfig();
        for (Path other : List.of(findDataDirectory(), directory.getDataDirectory(nodeName))) {
            if (LogStore.findHeader(other, config).isPresent()) {
                MarkerFile.LOG_CREATED.create(directory);
            }
            if (LogStore.hasPendingRestore(other, config) && !LogStore.hasPendingRestore(dataDirectory, config)) {
                throw new InputException(
                        ("a backup was restored into %1$s, but %2$s uses %3$s; delete %1$s and, to apply"
                                        + " the backup, run 'ldfi cluster restore' with --data-dir %3$s")
                                .formatted(other, nodeName, dataDirectory));
            }
        }
        recordDataDirectory(dataDirectory);
    }

    private Path getFile() {
        return directory.getRunDirectory().resolve(nodeName + ".data-dir");
    }
}
