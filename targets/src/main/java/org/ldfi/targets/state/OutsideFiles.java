package org.ldfi.targets.state;

import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.ldfi.targets.external.Descriptors;

/**
 * The files outside the scratch directories that are written while the services of one process serve requests. What only a start
 * writes, such as a compiled program, holds no state of a request. A scan cannot tell which process wrote a file. Thread-safe.
 */
public final class OutsideFiles {
    private final Supplier<Collection<Path>> pathSupplier;
    private final NavigableSet<Path> writtenPaths = new TreeSet<>();
    private final Set<Path> requiredPaths = new TreeSet<>();
    /** What other processes have seen written, by absolute name, and whether it was new to them. It need not exist here. */
    private final Map<String, Boolean> isNewByAdoptedName = new HashMap<>();

    private final Set<Path> adoptedNewPaths = new HashSet<>();
    private List<Path> watchedPaths = List.of();
    /** The files when the first start was complete; until then, those before it. */
    private FileScan firstScan = FileScan.scanPaths(List.of());
    /** The files that the first start wrote, as of the end of the latest start. */
    private final FileScan startFiles = FileScan.scanPaths(List.of());

    private int activeStartCount;
    private boolean hasStarted;
    private volatile boolean hidesFiles;

    /** {@code pathSupplier} gives the existing files and directories to watch. */
    public OutsideFiles(Supplier<Collection<Path>> pathSupplier) {
        this.pathSupplier = pathSupplier;
    }

    /** Call it before any instance starts, and {@link #endStart} afterwards. */
    public synchronized void beginStart() {
        if (!hasStarted) {
            firstScan = scanWatchedPaths();
        }
        pollStartFiles();
        activeStartCount++;
    }

    public synchronized void endStart() {
        activeStartCount--;
        Set<Path> paths = startFiles.versionsByFile().keySet();
        if (!hasStarted) {
            hasStarted = true;
            FileScan scan = scanWatchedPaths();
            paths = scan.findChangedFiles(firstScan);
            firstScan = scan;
        }
        startFiles.versionsByFile().putAll(FileScan.scanPaths(paths).versionsByFile());
    }

    private FileScan scanWatchedPaths() {
        watchedPaths = pathSupplier.get().stream()
                .map(Path::toString)
                .flatMap(FileScan::findRealPath)
                .toList();
        return FileScan.scanPaths(watchedPaths);
    }

    private void pollStartFiles() {
        if (activeStartCount == 0) {
            addWrittenFiles(
                    FileScan.scanPaths(startFiles.versionsByFile().keySet()).findChangedFiles(startFiles));
        }
    }

    /** Scans the watched paths, and returns all that has been written and that the system does not require. A new directory stands for its files. */
    public synchronized NavigableSet<Path> findStatePaths() {
        pollStartFiles();
        Set<Path> files = FileScan.scanPaths(watchedPaths).findChangedFiles(firstScan);
        files.removeAll(startFiles.versionsByFile().keySet());
        addWrittenFiles(files);
        addAdoptedFiles();
        NavigableSet<Path> paths = new TreeSet<>(writtenPaths);
        paths.removeAll(requiredPaths);
        return paths;
    }

    /** Adds the files or directories with the absolute {@code names}, which another process has seen written, as soon as they exist. */
    public synchronized void adoptFiles(Collection<String> names, boolean areNew) {
        names.forEach(name -> isNewByAdoptedName.merge(name, areNew, Boolean::logicalOr));
    }

    private void addAdoptedFiles() {
        for (String name : List.copyOf(isNewByAdoptedName.keySet())) {
            FileScan.findRealPath(name).findFirst().ifPresent(path -> {
                writtenPaths.add(path);
                if (Boolean.TRUE.equals(isNewByAdoptedName.remove(name))) {
                    adoptedNewPaths.add(path);
                }
            });
        }
    }

    /** Adds {@code files}, apart from the redirected output of this process and of its siblings, such as {@code tee}. */
    public synchronized void addWrittenFiles(Set<Path> files) {
        if (!files.isEmpty()) {
            Set<Path> ownFiles = Descriptors.listWrittenFiles(Stream.concat(
                            Stream.of(ProcessHandle.current()),
                            ProcessHandle.current().parent().stream().flatMap(ProcessHandle::children))
                    .toList());
            files.stream()
                    .filter(file -> !ownFiles.contains(file))
                    .map(this::findNewAncestor)
                    .forEach(writtenPaths::add);
        }
    }

    /** Returns the outermost directory of {@code file} that was created after the first start, or else {@code file}. */
    private Path findNewAncestor(Path file) {
        return Stream.iterate(file, path -> path.getParent() != null, Path::getParent)
                .filter(path -> firstScan.directories().contains(path.getParent()))
                .findFirst()
                .orElse(file);
    }

    /** Returns whether {@code path} is known not to have existed when the first start of this or another process was complete. */
    public synchronized boolean isNew(Path path) {
        return (firstScan.directories().contains(path.getParent())
                        && !firstScan.versionsByFile().containsKey(path))
                || Stream.iterate(path, ancestor -> ancestor != null, Path::getParent)
                        .anyMatch(adoptedNewPaths::contains);
    }

    /** Records that the system does not work without {@code paths}, so they are never hidden. */
    public synchronized void addRequiredPaths(Collection<Path> paths) {
        requiredPaths.addAll(paths);
    }

    public synchronized List<Path> listRequiredPaths() {
        return List.copyOf(requiredPaths);
    }

    /** Returns whether a first start has ended. */
    public synchronized boolean hasStarted() {
        return hasStarted;
    }

    /** Makes every later start of a whole system hide the {@linkplain #findStatePaths state}. */
    public void hideAtEveryStart() {
        hidesFiles = true;
    }

    public boolean isHiddenAtEveryStart() {
        return hidesFiles;
    }

    /** Returns the layout that hides {@code hiddenPaths}, and covers the watched, temporary and home directories. */
    public synchronized Overlay.Layout createLayout(Set<Path> hiddenPaths) {
        Stream<Path> sharedDirectories = Stream.concat(
                        Stream.of("/tmp", "/var/tmp", "/dev/shm"),
                        Stream.of("TMPDIR", "HOME").flatMap(name -> Stream.ofNullable(System.getenv(name))))
                .flatMap(FileScan::findRealPath);
        return new Overlay.Layout(
                Stream.concat(watchedPaths.stream(), sharedDirectories).toList(), hiddenPaths);
    }
}
