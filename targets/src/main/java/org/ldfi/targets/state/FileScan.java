package org.ldfi.targets.state;

import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The files below some paths at one time, without those that hold no state of a request: the files of tools. */
public record FileScan(Map<Path, Version> versionsByFile, Set<Path> directories) {
    /** The scan is breadth first, so this limit leaves out the deepest entries. */
    private static final int MAX_ENTRY_COUNT = 20_000;

    private static final Pattern STATELESS_NAME =
            Pattern.compile("__pycache__|hsperfdata_.*|node_modules|\\.?venv|\\.git|ldfi-services-.*");

    private static final Pattern LOG_PATH = Pattern.compile(".*(\\.(log([.-][^/]*)?|out|err|pid)|/logs?(/[^/]*)?)");

    /** Differs after a write. */
    public record Version(FileTime modificationTime, long sizeBytes) {}

    /** Scans {@code paths}, which are files or directories. It follows no symbolic link, and skips ldfi's own directories. */
    static FileScan scanPaths(Collection<Path> paths) {
        FileScan scan = new FileScan(new HashMap<>(), new HashSet<>());
        List<Path> queue = new ArrayList<>(paths);
        for (int index = 0; index < Math.min(queue.size(), MAX_ENTRY_COUNT); index++) {
            try {
                scan.addEntry(queue.get(index), queue);
            } catch (IOException | DirectoryIteratorException e) {
                // The entry has been deleted meanwhile, or the user may not read it.
            }
        }
        return scan;
    }

    private void addEntry(Path path, List<Path> queue) throws IOException {
        BasicFileAttributes attributes =
                Files.readAttributes(path, BasicFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
        if (attributes.isRegularFile() && mayHoldState(path)) {
            versionsByFile.put(path, new Version(attributes.lastModifiedTime(), attributes.size()));
        } else if (attributes.isDirectory() && directories.add(path) && !isLdfiDirectory(path)) {
            try (DirectoryStream<Path> entries = Files.newDirectoryStream(path, FileScan::mayHoldState)) {
                entries.forEach(queue::add);
            }
        }
    }

    /** Returns whether {@code directory} is the output directory of a campaign, or the directory of a cluster. */
    private static boolean isLdfiDirectory(Path directory) {
        return Files.exists(directory.resolve("campaign.json"))
                || (Files.exists(directory.resolve("cluster.json")) && Files.exists(directory.resolve("tls")));
    }

    private static boolean mayHoldState(Path path) {
        return !STATELESS_NAME.matcher(path.toFile().getName()).matches();
    }

    /** Returns whether {@code path} is named like a log or a process id file. */
    public static boolean isLog(Path path) {
        return LOG_PATH.matcher(path.toString()).matches();
    }

    /** Returns the real path of {@code name}, or nothing if it does not exist. */
    public static Stream<Path> findRealPath(String name) {
        try {
            return Stream.of(Path.of(name).toRealPath());
        } catch (IOException | InvalidPathException e) {
            return Stream.empty();
        }
    }

    /** Returns the files that {@code earlierScan} lacks, or has in another version. */
    public Set<Path> findChangedFiles(FileScan earlierScan) {
        return versionsByFile.entrySet().stream()
                .filter(entry -> !entry.getValue().equals(earlierScan.versionsByFile.get(entry.getKey())))
                .map(Map.Entry::getKey)
                .collect(Collectors.toCollection(HashSet::new));
    }

    FileScan mapPaths(UnaryOperator<Path> mapper) {
        return new FileScan(
                versionsByFile.entrySet().stream()
                        .collect(Collectors.toMap(entry -> mapper.apply(entry.getKey()), Map.Entry::getValue)),
                directories.stream().map(mapper).collect(Collectors.toSet()));
    }
}
