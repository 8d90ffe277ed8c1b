package org.ldfi.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;

/** Observes the calls of {@code FileChannel.force} with a flight recording. */
public final class FileSyncs {
    @FunctionalInterface
    public interface FileAction {
        void run() throws IOException;
    }

    private FileSyncs() {}

    /** Runs {@code action}, and returns the files below {@code directory} that it syncs, in order. */
    public static List<Path> listSyncedFiles(Path directory, FileAction action) throws IOException {
        Path recordingFile = directory.resolve("syncs.jfr");
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            action.run();
            recording.dump(recordingFile);
        }
        return RecordingFile.readAllEvents(recordingFile).stream()
                .map(event -> Path.of(String.valueOf(event.getString("path"))))
                .filter(path -> path.startsWith(directory))
                .toList();
    }
}
