package org.ldfi.targets.state;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.ldfi.files.SyncedFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The paths that requests have created in earlier processes of this user with the services of one directory. To a later process they would look like
 * a part of the deployment. The record is only a hint, and may be lost.
 */
public final class WrittenFileRecord {
    private static final Logger LOGGER = LoggerFactory.getLogger(WrittenFileRecord.class);

    /** Each run may create a file with another name. */
    private static final int MAX_PATH_COUNT = 100;

    private final String userName = System.getProperty("user.name");
    private final Path recordFile;

    public WrittenFileRecord(Path servicesDirectory) {
        UUID key = UUID.nameUUIDFromBytes((userName + " " + servicesDirectory).getBytes(StandardCharsets.UTF_8));
        this.recordFile = Path.of(System.getProperty("java.io.tmpdir"), "ldfi-written-files-" + key);
    }

    /** Returns the recorded paths that still exist. A record of another user is disregarded. */
    public Set<Path> readPaths() {
        try {
            if (Files.getOwner(recordFile, LinkOption.NOFOLLOW_LINKS).getName().equals(userName)) {
                return Files.readAllLines(recordFile).stream()
                        .filter(name -> name.startsWith("/"))
                        .flatMap(FileScan::findRealPath)
                        .collect(Collectors.toCollection(TreeSet::new));
            }
        } catch (IOException e) {
            LOGGER.debug("cannot read {}: {}", recordFile, e.toString());
        }
        return new TreeSet<>();
    }

    /** Adds those {@code paths} that are no logs. */
    public void addPaths(Collection<Path> paths) {
        Set<Path> earlierPaths = readPaths();
        String text = Stream.concat(earlierPaths.stream(), paths.stream().filter(path -> !FileScan.isLog(path)))
                .map(Path::toString)
                .filter(name -> name.lines().count() == 1)
                .distinct()
                .limit(MAX_PATH_COUNT)
                .collect(Collectors.joining("\n"));
        try {
            if (text.lines().count() > earlierPaths.size()) {
                SyncedFiles.writeFile(recordFile, output -> output.write(text.getBytes(StandardCharsets.UTF_8)));
            }
        } catch (IOException e) {
            LOGGER.warn("cannot write {}: {}", recordFile, e.toString());
        }
    }
}
