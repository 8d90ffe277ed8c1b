package org.ldfi.cluster.launch;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.ldfi.cluster.config.ClusterDirectory;
import org.ldfi.cluster.config.PidFile;

/**
 * The JVM of a node on this machine, identified by its command line. A pid file is absent while the JVM starts, and in
 * a read-only cluster directory.
 */
record NodeProcess(String name, ProcessHandle process) {
    /** Matches the arguments, each followed by a NUL, and captures those after the command. */
    private static final Pattern NODE_COMMAND = Pattern.compile(
            "\0(?:-jar\0[^\0]+|" + Pattern.quote(Launcher.MAIN_CLASS) + ")\0(?:coordinator|worker)(\0.*)",
            Pattern.DOTALL);

    /** Returns the starting, running and paused nodes of {@code directory}. */
    static List<NodeProcess> listAll(ClusterDirectory directory) throws IOException {
        // The command line of a node names another path if the directory has been renamed.
        List<Long> lockedPids = PidFile.listAll(directory).stream()
                .flatMap(file -> file.findPid().stream().boxed())
                .toList();
        return ProcessHandle.allProcesses()
                .filter(process -> lockedPids.contains(process.pid()) || usesDirectory(process, directory))
                .flatMap(process -> findOption(process, "name").map(name -> new NodeProcess(name, process)).stream())
                .toList();
    }

    /** Returns false for a zombie too, which has no command line. */
    boolean isRunning() {
        return process.isAlive() && !readOptions(process).isEmpty();
    }

    Optional<String> findBindHost() {
        return findOption(process, "bind");
    }

    /** Returns the value of {@code --data-dir}, as a path that stays valid after the process has ended. */
    Optional<Path> findDataDirectory() {
        try {
            Optional<Path> path = findPath(process, "data-dir");
            return path.isPresent() ? Optional.of(path.get().toRealPath()) : path;
        } catch (IOException e) {
            // The process has ended, or has not created the directory yet.
            return Optional.empty();
        }
    }

    private static boolean usesDirectory(ProcessHandle process, ClusterDirectory directory) {
        try {
            Optional<Path> path = findPath(process, "dir|cluster");
            return path.isPresent() && Files.isSameFile(path.get(), directory.root());
        } catch (IOException | InvalidPathException e) {
            // The process has ended, belongs to another user, or names no directory that exists.
            return false;
        }
    }

    /** Resolves an option as the process does, which may have another root or working directory. */
    private static Optional<Path> findPath(ProcessHandle process, String namePattern) {
        return findOption(process, namePattern)
                .map(value -> Path.of("/proc/" + process.pid(), value.startsWith("/") ? "root" : "cwd", value));
    }

    private static Optional<String> findOption(ProcessHandle process, String namePattern) {
        Matcher option =
                Pattern.compile("\0--(?:" + namePattern + ")[=\0]([^\0]+)").matcher(readOptions(process));
        return option.find() ? Optional.of(option.group(1)) : Optional.empty();
    }

    /** Returns an empty string for any other process, such as a wrapper whose arguments are a node's command. */
    private static String readOptions(ProcessHandle process) {
        try {
            String arguments = new String(
                    Files.readAllBytes(Path.of("/proc/" + process.pid(), "cmdline")), StandardCharsets.UTF_8);
            Matcher command = NODE_COMMAND.matcher(arguments);
            return arguments.split("\0", 2)[0].endsWith("java") && command.find() ? command.group(1) : "";
        } catch (IOException e) {
            // The process has ended.
            return "";
        }
    }
}
