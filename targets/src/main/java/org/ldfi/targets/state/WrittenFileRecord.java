package org.ldfi.targets.state;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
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

    /** Returns the recorded files that nothing has written since. A record of another user is disregarded. */
    public Set<Path> readPaths() {
        try {
            if (Files.getOwner(recordFile, LinkOption.NOFOLLOW_LINKS).getName().equals(userName)) {
                List<String> lines = Files.readAllLines(recordFile);
                List<Path> paths = lines.stream()
                        .flatMap(line -> FileScan.findRealPath(line.substring(line.indexOf(' ') + 1)))
                        .toList();
                return FileScan.scanPaths(paths).versionsByFile().entrySet().stream()
                        .filter(entry -> lines.contains(formatLine(entry)))
                        .map(Map.Entry::getKey)
                        .collect(Collectors.toCollection(TreeSet::new));
            }
        } catch (IOException e) {
            LOGGER.debug("cannot read {}: {}", recordFile, e.toString());
        }
        return new TreeSet<>();
    }

    /** Adds the files at or below {@code paths} in their present version, apart from logs. */
    public void addPaths(Collection<Path> paths) {
        Set<Path> earlierPaths = readPaths();
        List<Path> allPaths =
                Stream.concat(earlierPaths.stream(), paths.stream()).toList();
        String text = FileScan.scanPaths(allPaths).versionsByFile().entrySet().stream()
                .filter(entry -> !FileScan.isLog(entry.getKey()))
                .map(WrittenFileRecord::formatLine)
                .filter(line -> line.lines().count() == 1)
                .sorted()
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

    /** The lines of older files sort first. */
    private static String formatLine(Map.Entry<Path, FileScan.Version> file) {
        return file.getValue().modificationTime() + " " + file.getKey();
    }
}
