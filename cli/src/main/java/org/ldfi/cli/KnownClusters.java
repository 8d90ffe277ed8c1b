package org.ldfi.cli;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.ldfi.files.SyncedFiles;

/**
 * The cluster directories that this user has passed to a command on this machine. An output directory may come from someone else, so
 * its readers open no other cluster. Each has an empty file, which is named after its real path.
 */
public final class KnownClusters {
    private KnownClusters() {}

    public static void addCluster(Path clusterDirectory) {
        try {
            Path file = getFile(clusterDirectory);
            if (!Files.exists(file)) {
                SyncedFiles.createDirectories(file.resolveSibling(""));
                SyncedFiles.writeFile(file, output -> {});
            }
        } catch (IOException e) {
            // A command needs no writable home directory. A reader then refuses, and names the remedy.
        }
    }

    static boolean hasCluster(Path clusterDirectory) {
        try {
            return Files.exists(getFile(clusterDirectory));
        } catch (IOException e) {
            return false;
        }
    }

    private static Path getFile(Path clusterDirectory) throws IOException {
        UUID name =
                UUID.nameUUIDFromBytes(clusterDirectory.toRealPath().toString().getBytes(StandardCharsets.UTF_8));
        return Stream.of(
                        Optional.ofNullable(System.getenv("XDG_STATE_HOME")).map(Path::of),
                        Optional.ofNullable(System.getenv("HOME")).map(home -> Path.of(home, ".local/state")),
                        Optional.of(Path.of(System.getProperty("user.home"), ".local/state")))
                .flatMap(Optional::stream)
                .filter(Path::isAbsolute)
                .findFirst()
                .orElseThrow(() -> new IOException("neither XDG_STATE_HOME nor HOME is an absolute path"))
                .resolve("ldfi/clusters/" + name);
    }
}
