package org.ldfi.targets.state;

import java.io.BufferedReader;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * A Linux mount namespace in which overlay file systems cover some directories. Its processes do not see the hidden files, and their
 * writes below those directories go to memory. No real file is changed. The namespace ends with its last process.
 */
public final class Overlay implements AutoCloseable {
    /**
     * Runs in the copy's directory, and pauses while {@link #writeLayers} fills the tmpfs. A socket cannot be reached through an overlay, so
     * the shared paths are bound before it is mounted, and moved back afterwards. It ignores the signals that a terminal sends to this JVM's
     * process group, since the {@code stop} command must still enter the namespace, and ends with its standard input.
     */
    private static final String MOUNT_SCRIPT = """
            set -e
            trap '' HUP INT QUIT TERM
            mount -n -t tmpfs tmpfs layers
            cd layers
            mknod whiteout c 0 0
            echo
            read -r line
            for entry in shared/*; do mount -n -c --rbind "$entry/path" "$entry/mount" 2>/dev/null || test ! -e "$entry/path"; done
            for entry in roots/*; do
              mount -n -c -t overlay -o "lowerdir=$entry/path,upperdir=$entry/upper,workdir=$entry/work$0" overlay "$entry/path"
            done
            for entry in shared/*; do mount -n -c --rbind "$entry/mount" "$entry/path" 2>/dev/null || test ! -e "$entry/path"; done
            exec "$@" sh -c 'echo; exec cat'
            """;

    private final Layout layout;
    private final Path copyDirectory;
    private final List<Path> roots;
    private final boolean isRoot;
    private final Process holder;
    /** The tmpfs of the namespace, as this process reaches it. */
    private final Path layerDirectory;

    /**
     * What an overlay changes. All paths are real paths.
     *
     * @param directories are covered unless they contain a mount point
     */
    public record Layout(List<Path> directories, Set<Path> hiddenPaths) {}

    /** The machine does not allow an overlay, or not on the directory of a hidden file. */
    public static final class UnavailableException extends IOException {
        private static final long serialVersionUID = 1L;

        public UnavailableException(IOException cause) {
            super(cause.getMessage(), cause);
        }
    }

    private Overlay(Layout layout, Path copyDirectory) throws IOException {
        this.layout = layout;
        this.copyDirectory = copyDirectory;
        this.roots = chooseRoots(layout);
        Object userId = Files.getAttribute(copyDirectory, "unix:uid");
        this.isRoot = userId.equals(0);
        // Only root may mount. A second user namespace restores the id, since some servers refuse to run as root.
        List<String> command = isRoot
                ? List.of("unshare", "-m", "sh", "-c", MOUNT_SCRIPT, "")
                : List.of(
                        "unshare",
                        "-Urm",
                        "sh",
                        "-c",
                        MOUNT_SCRIPT,
                        ",userxattr",
                        "unshare",
                        "-Um",
                        "--map-user=" + userId,
                        "--map-group=" + Files.getAttribute(copyDirectory, "unix:gid"));
        Path mountPoint = Files.createDirectories(copyDirectory.resolve("layers"));
        this.holder = new ProcessBuilder(command)
                .directory(copyDirectory.toFile())
                .redirectErrorStream(true)
                .start();
        this.layerDirectory = Path.of("/proc/" + holder.pid() + "/root" + mountPoint);
        awaitScript();
    }

    /** Creates the namespace, still without overlays. {@code copyDirectory} stays shared with this process. */
    public static Overlay create(Layout layout, Path copyDirectory) throws UnavailableException {
        try {
            return new Overlay(layout, copyDirectory.toRealPath());
        } catch (IOException e) {
            throw new UnavailableException(e);
        }
    }

    /** Mounts the overlays. Stop the services first, since an overlay may miss later changes to the real files. */
    public void attachLayers() throws UnavailableException {
        try {
            writeLayers();
            holder.getOutputStream().write('\n');
            holder.getOutputStream().flush();
            awaitScript();
        } catch (IOException e) {
            throw new UnavailableException(e);
        }
    }

    /** An overlay would hide the mounts below its root. */
    private static List<Path> chooseRoots(Layout layout) throws IOException {
        List<String> mountPoints = readTable("/proc/self/mounts")
                .map(row -> row.split(" ", 3)[1].replace("\\040", " "))
                .toList();
        List<Path> roots = removeNestedPaths(Stream.concat(
                        layout.directories().stream(),
                        layout.hiddenPaths().stream().map(path -> path.resolveSibling("")))
                .filter(directory -> Files.isDirectory(directory) && directory.getParent() != null)
                .filter(directory -> mountPoints.stream().noneMatch(point -> point.startsWith(directory + "/")))
                .toList());
        for (Path path : layout.hiddenPaths()) {
            if (Files.exists(path) && roots.stream().noneMatch(path::startsWith)) {
                throw new IOException("the directory of " + path + " contains a mount point");
            }
        }
        return roots;
    }

    private static List<Path> removeNestedPaths(Collection<Path> paths) {
        Set<Path> allPaths = new TreeSet<>(paths);
        return allPaths.stream()
                .filter(path -> Stream.iterate(path.getParent(), parent -> parent != null, Path::getParent)
                        .noneMatch(allPaths::contains))
                .toList();
    }

    private static Stream<String> readTable(String path) throws IOException {
        return new String(Files.readAllBytes(Path.of(path)), StandardCharsets.UTF_8).lines();
    }

    /** The script prints an empty line after each step, and otherwise an error. */
    private void awaitScript() throws IOException {
        BufferedReader output = holder.inputReader(StandardCharsets.UTF_8);
        String line = output.readLine();
        if (!"".equals(line)) {
            throw new IOException(line == null ? "'unshare' exited without a message" : line);
        }
    }

    /** Paths reach the script as symbolic links, since mount options cannot hold every character. */
    private void writeLayers() throws IOException {
        for (Path root : roots) {
            Path entry = Files.createDirectories(layerDirectory.resolve("roots/" + roots.indexOf(root)));
            Files.createSymbolicLink(entry.resolve("path"), root);
            Files.createDirectory(entry.resolve("work"));
            createUpperDirectory(root);
            Files.createSymbolicLink(entry.resolve("upper"), entry.relativize(resolveUpperPath(root)));
        }
        for (Path path : removeNestedPaths(layout.hiddenPaths())) {
            if (Files.exists(path)) {
                createUpperDirectory(path.resolveSibling(""));
                Files.createLink(resolveUpperPath(path), layerDirectory.resolve("whiteout"));
            }
        }
        Set<Path> sharedPaths = new TreeSet<>(listBoundSockets());
        sharedPaths.add(copyDirectory);
        int index = 0;
        for (Path path : sharedPaths) {
            Path entry = Files.createDirectories(layerDirectory.resolve("shared/" + index++));
            Files.createSymbolicLink(entry.resolve("path"), path);
            if (Files.isDirectory(path)) {
                Files.createDirectory(entry.resolve("mount"));
            } else {
                Files.createFile(entry.resolve("mount"));
            }
        }
    }

    /** The kernel lists a socket by the path that its server gave, so a relative one is tried in each directory. */
    private List<Path> listBoundSockets() throws IOException {
        return readTable("/proc/net/unix")
                .skip(1)
                .flatMap(row -> Stream.of(row.split(" +", 8)).skip(7))
                .distinct()
                .flatMap(name -> name.startsWith("/")
                        ? Stream.of(name)
                        : layout.directories().stream().map(directory -> directory + "/" + name))
                .flatMap(FileScan::findRealPath)
                .filter(socket -> roots.stream().anyMatch(socket::startsWith))
                .toList();
    }

    /** A merged directory has the mode and owner of its upper layer. */
    private void createUpperDirectory(Path directory) throws IOException {
        Path upperDirectory = resolveUpperPath(directory);
        if (Files.exists(upperDirectory)) {
            return;
        }
        if (directory.getParent() != null) {
            createUpperDirectory(directory.getParent());
        }
        Files.createDirectory(upperDirectory);
        Files.setAttribute(upperDirectory, "unix:mode", (int) Files.getAttribute(directory, "unix:mode") | 0700);
        for (String attribute : isRoot ? List.of("unix:uid", "unix:gid") : List.<String>of()) {
            Files.setAttribute(upperDirectory, attribute, Files.getAttribute(directory, attribute));
        }
    }

    private Path resolveUpperPath(Path path) {
        return layerDirectory.resolve("upper" + path);
    }

    /** Makes the command of {@code builder} run in this namespace, with the same process id. */
    public void wrapCommand(ProcessBuilder builder) {
        List<String> command = new ArrayList<>(List.of("nsenter", "-t", Long.toString(holder.pid()), "-m"));
        command.addAll(isRoot ? List.of() : List.of("-U", "--preserve-credentials"));
        command.addAll(List.of(
                "sh", "-c", "cd \"$0\" && exec \"$@\"", builder.directory().getAbsolutePath()));
        command.addAll(builder.command());
        builder.command(command);
    }

    /**
     * Keeps this namespace after the end of this JVM, while the process of {@code builder} runs. That process must not write to its standard
     * output, which holds the standard input of the namespace's process open.
     */
    public void retainFor(ProcessBuilder builder) {
        builder.redirectOutput(new File("/proc/" + holder.pid() + "/fd/0"));
    }

    /** Returns the files that have been written in this namespace, by the paths that its processes use. */
    public FileScan scanWrittenFiles() {
        Path upperRoot = resolveUpperPath(Path.of("/"));
        return FileScan.scanPaths(roots.stream().map(this::resolveUpperPath).toList())
                .mapPaths(path -> Path.of("/").resolve(upperRoot.relativize(path)));
    }

    @Override
    public void close() {
        holder.destroyForcibly();
    }
}
