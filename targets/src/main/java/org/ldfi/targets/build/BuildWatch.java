package org.ldfi.targets.build;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.BuildChangedException;
import org.ldfi.targets.external.Descriptors;
import org.ldfi.targets.external.ShellCommand;

/**
 * Notices that a target's build changes while one factory runs it. Create it before the target's first start. Thread-safe.
 *
 * <p>A build is what the target reports of itself, and the content of every file that its commands name. If it reports no
 * version and no digest of its code, the code near those files counts too. A file that is written before the first answer is the target's own
 * output, such as a compiled program or a database, which each start or run may write again. A target
 * {@linkplain #confirmStart starts again} to tell that from a deployment.
 */
public final class BuildWatch {
    /** The name of the id with which a command reports its code. */
    public static final String SOURCE_DIGEST = "source_digest";

    /** Twice the longest tick of the clock from which Linux takes modification times. */
    private static final long CLOCK_TICK_MS = 20;

    private static final String SQLITE_HEADER = "SQLite format 3\0";

    private final List<ShellCommand> commands;
    private final List<ShellCommand> otherCommands;
    private final List<Path> codeDirectories;
    private final long creationTimeMs = System.currentTimeMillis();
    private final Map<String, String> idsByName = new TreeMap<>();
    private final Map<String, String> namedChecksums = new TreeMap<>();
    private final Map<Path, FileChecksum> watchedFiles = new TreeMap<>();
    /** The modification times, before the latest generation of starts, of the files that existed before the first start. */
    private final Map<Path, Long> startTimesMs = new HashMap<>();

    private final Set<Path> rewrittenFiles = new HashSet<>();
    /** The identities of the named databases that only the first start wrote. SQLite writes in place, so a new one is a deployment. */
    private final Map<Path, Optional<Object>> fileKeysByDatabase = new TreeMap<>();

    private Consumer<@Nullable String> inputListener = path -> {};
    private @Nullable String unversionedInput;
    private volatile int generation;
    private boolean watchesNamedFiles;
    private boolean watchesCode;
    private @Nullable String change;

    /**
     * Watches the files that {@code commands} name.
     *
     * @param otherCommands those that also name the target's output, such as a check; only their code counts
     * @param codeDirectories hold further code of the target
     */
    public BuildWatch(List<ShellCommand> commands, List<ShellCommand> otherCommands, List<Path> codeDirectories) {
        this.commands = commands;
        this.otherCommands = otherCommands;
        this.codeDirectories = codeDirectories;
    }

    /** Returns the existing paths that the commands name, without the directories that unrelated programs share. */
    public List<Path> findNamedPaths() {
        return NamedPaths.findPaths(commands).values().stream()
                .filter(path -> !CodeFiles.isSharedDirectory(path))
                .toList();
    }

    /** Returns whether the commands name a file other than code. It may be output that the target writes only some time after a request. */
    public boolean hasNamedDataFile() {
        return findNamedPaths().stream()
                .anyMatch(path -> Files.isRegularFile(path) && !CodeFiles.isCode(path.toFile()));
    }

    /** Call it before a process starts. Returns the generation for {@link #confirmStart}. */
    public synchronized int beginStart() {
        if (generation == 0) {
            generation = 1;
            Stream.concat(NamedPaths.findPaths(commands).values().stream(), findCode().stream())
                    .filter(Files::isRegularFile)
                    .forEach(path -> startTimesMs.put(path, path.toFile().lastModified()));
        }
        return generation;
    }

    /**
     * Returns whether the answer of a process of {@code startGeneration} counts; otherwise a new process must give it. A file that has
     * changed during the first start may be a deployment that the process missed. It is output only if the next start writes it too,
     * or if it is a database, which a migration writes only once.
     */
    public synchronized boolean confirmStart(int startGeneration) {
        if (startGeneration == generation && !watchesNamedFiles) {
            List<Path> writtenFiles = startTimesMs.keySet().stream()
                    .filter(path -> !isInput(path))
                    .toList();
            if (rewrittenFiles.addAll(writtenFiles)) {
                generation = startGeneration + 1;
                startTimesMs.replaceAll((path, timeMs) -> path.toFile().lastModified());
                // The next write must get another modification time.
                new CompletableFuture<Boolean>()
                        .completeOnTimeout(true, CLOCK_TICK_MS, TimeUnit.MILLISECONDS)
                        .join();
            } else {
                watchNamedFiles();
            }
        }
        return startGeneration == generation;
    }

    /** Returns the generation of the processes whose answers count. */
    public int getGeneration() {
        return generation;
    }

    /** Takes the files that were written since {@code startTimeMs}, while no process of the target ran, for the output of a build. */
    public synchronized void recordBuildOutput(long startTimeMs) {
        startTimesMs
                .keySet()
                .removeIf(path -> !isInput(path) && path.toFile().lastModified() >= startTimeMs - CLOCK_TICK_MS);
    }

    /** Records that the target reports {@code id} as its {@code name}, such as {@code build_id}. */
    public synchronized void recordId(String name, String id) {
        String firstId = idsByName.putIfAbsent(name, id);
        if (change == null && firstId != null && !firstId.equals(id)) {
            change = describeChange(name) + ": it was '" + firstId + "' and is '" + id + "'";
        }
    }

    /** Records that the target's version does not cover the file at {@code path}. Call it before the answer that read it is stored. */
    public synchronized void recordUnversionedInput(String path) {
        if (unversionedInput == null) {
            inputListener.accept(path);
            unversionedInput = path;
        }
    }

    /** Returns the path of the first {@link #recordUnversionedInput}, or null. */
    public synchronized @Nullable String getUnversionedInput() {
        return unversionedInput;
    }

    /** Passes {@link #getUnversionedInput} to {@code listener}, now and when it changes. */
    public synchronized void setInputListener(Consumer<@Nullable String> listener) {
        inputListener = listener;
        listener.accept(unversionedInput);
    }

    /**
     * Checks the build after an answer, and returns its ids and the checksums of its named files, by names that are the same on
     * every machine.
     *
     * @param isUnversioned whether the answer has shown that the target reports no version
     * @throws BuildChangedException if the build has changed since the first answer
     */
    public synchronized Map<String, String> checkBuild(boolean isUnversioned) {
        watchNamedFiles();
        if (isUnversioned && !watchesCode && !idsByName.containsKey(SOURCE_DIGEST)) {
            watchCode();
        }
        watchedFiles.forEach((path, checksum) -> {
            if (change == null && !checksum.isUnchanged()) {
                change = describeChange(path.toString())
                        + "; if the target itself writes that file, let its command touch the file first";
            }
        });
        fileKeysByDatabase.forEach((path, fileKey) -> {
            if (change == null && !fileKey.equals(readFileKey(path))) {
                change = describeChange(path.toString())
                        + "; if the target itself replaces that file, let its command touch the file first";
            }
        });
        if (change != null) {
            throw new BuildChangedException(change);
        }
        Map<String, String> checksums = new TreeMap<>(namedChecksums);
        checksums.putAll(idsByName);
        return checksums;
    }

    /** Returns all that must be equal for earlier results to be reused: the build, and the present code and configuration near it. */
    public synchronized SortedMap<String, String> computeAllChecksums() {
        SortedMap<String, String> checksums = new TreeMap<>(checkBuild(false));
        Stream<Path> configuration = NamedPaths.findPaths(commands).values().stream()
                .flatMap(CodeFiles::findConfiguration)
                .filter(this::isInput);
        Stream.concat(findCode().stream(), configuration)
                .forEach(path -> checksums.put(path.toString(), new FileChecksum(path).getValue()));
        return checksums;
    }

    /** Tells inputs from outputs, once. Call it after an answer, while the process that gave it still runs. */
    private void watchNamedFiles() {
        if (watchesNamedFiles) {
            return;
        }
        // Its buffered writes may reach an output file only at the target's exit.
        Set<Path> openOutputs = Descriptors.listWrittenFiles(
                ProcessHandle.current().descendants().toList());
        NamedPaths.findPaths(commands).forEach((name, path) -> {
            if (isInput(path) && !openOutputs.contains(NamedPaths.resolveLinks(path))) {
                namedChecksums.put(
                        name,
                        watchedFiles.computeIfAbsent(path, FileChecksum::new).getValue());
            } else if (rewrittenFiles.contains(path) && isDatabase(path) && !isWrittenByLatestStart(path)) {
                fileKeysByDatabase.put(path, readFileKey(path));
            }
        });
        watchesNamedFiles = true;
    }

    private void watchCode() {
        findCode().stream()
                .filter(this::isInput)
                .forEach(path -> watchedFiles.computeIfAbsent(path, FileChecksum::new));
        watchesCode = true;
    }

    private Collection<Path> findCode() {
        List<Path> roots = new ArrayList<>(codeDirectories);
        roots.addAll(NamedPaths.findPaths(commands).values());
        roots.addAll(NamedPaths.findPaths(otherCommands).values());
        return CodeFiles.findCode(roots);
    }

    private boolean isInput(Path path) {
        long modificationTimeMs = path.toFile().lastModified();
        Long startTimeMs = startTimesMs.get(path);
        return Files.isRegularFile(path)
                && !(rewrittenFiles.contains(path) && isDatabase(path))
                && (startTimeMs == null
                        ? modificationTimeMs <= creationTimeMs || modificationTimeMs > System.currentTimeMillis()
                        : modificationTimeMs == startTimeMs);
    }

    private boolean isWrittenByLatestStart(Path path) {
        return !Objects.equals(startTimesMs.get(path), path.toFile().lastModified());
    }

    private static Optional<Object> readFileKey(Path path) {
        try {
            return Optional.ofNullable(
                    Files.readAttributes(path, BasicFileAttributes.class).fileKey());
        } catch (IOException e) {
            return Optional.empty();
        }
    }

    private static boolean isDatabase(Path path) {
        try (InputStream input = new FileInputStream(path.toFile())) {
            return SQLITE_HEADER.equals(
                    new String(input.readNBytes(SQLITE_HEADER.length()), StandardCharsets.US_ASCII));
        } catch (IOException e) {
            return false;
        }
    }

    private static String describeChange(String name) {
        return name + " has changed during the campaign, so its runs may be of two builds";
    }
}
