package org.ldfi.targets.external;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Reads the file descriptors of processes from {@code /proc}. */
public final class Descriptors {
    private Descriptors() {}

    public static List<Path> listDescriptors(List<ProcessHandle> processes) {
        return processes.stream()
                .map(process -> new File("/proc/" + process.pid() + "/fd").listFiles())
                .filter(Objects::nonNull)
                .flatMap(Arrays::stream)
                .map(File::toPath)
                .toList();
    }

    /** Returns the files that {@code processes} hold open for writing. */
    public static Set<Path> listWrittenFiles(List<ProcessHandle> processes) {
        Set<Path> files = new HashSet<>();
        for (Path descriptor : listDescriptors(processes)) {
            try {
                // The permissions of the link are the mode in which the file was opened.
                if (Files.getPosixFilePermissions(descriptor, LinkOption.NOFOLLOW_LINKS)
                        .contains(PosixFilePermission.OWNER_WRITE)) {
                    files.add(Files.readSymbolicLink(descriptor));
                }
            } catch (IOException e) {
                // The descriptor has been closed meanwhile.
            }
        }
        return files;
    }
}
