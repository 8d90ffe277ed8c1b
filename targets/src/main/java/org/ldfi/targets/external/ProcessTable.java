package org.ldfi.targets.external;

import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the descendants of a process, and the members of its session. {@link Process#descendants} reads the status of every process on the machine at least twice,
 * so stopping all N processes of a system would take N squared reads. Here concurrent calls share one scan. Thread-safe.
 */
public final class ProcessTable {
    private static final File PROC_DIRECTORY = new File("/proc");
    private static final boolean HAS_STAT_FILES = new File(PROC_DIRECTORY, "self/stat").exists();
    private static final boolean HAS_CHILDREN_FILES = new File(PROC_DIRECTORY, "thread-self/children").exists();

    /** The pid, the command name, the state, and the ids of the parent, group and session fit in this prefix of a {@code stat} file. */
    private static final int STAT_PREFIX_BYTES = 128;

    private static long scanStartNanos = System.nanoTime();
    private static List<Entry> entries = List.of();

    private record Entry(long pid, long parentPid, long groupId, long sessionId) {}

    private ProcessTable() {}

    /** Returns the children of {@code process}, their children and so on. One that has exited has none. */
    public static List<ProcessHandle> listDescendants(Process process) {
        if (!process.isAlive()) {
            return List.of();
        }
        if (!HAS_STAT_FILES) {
            return process.descendants().toList();
        }
        Map<Long, List<Entry>> table =
                getTableAfter(System.nanoTime()).stream().collect(Collectors.groupingBy(Entry::parentPid));
        List<ProcessHandle> tree = new ArrayList<>(List.of(process.toHandle()));
        for (int index = 0; index < tree.size(); index++) {
            ProcessHandle parent = tree.get(index);
            for (Entry entry : table.getOrDefault(parent.pid(), List.of())) {
                // The kernel may have reused the pid since the scan.
                ProcessHandle.of(entry.pid())
                        .filter(child -> child.parent().filter(parent::equals).isPresent())
                        .ifPresent(tree::add);
            }
        }
        return tree.subList(1, tree.size());
    }

    /** Streams {@code process} and its descendants without a scan, where the kernel lists children. It may skip one while a sibling exits. */
    public static Stream<ProcessHandle> streamTree(ProcessHandle process) {
        if (!HAS_CHILDREN_FILES) {
            return Stream.concat(Stream.of(process), process.descendants());
        }
        File[] threads = new File(PROC_DIRECTORY, process.pid() + "/task").listFiles();
        return Stream.concat(
                Stream.of(process),
                Stream.ofNullable(threads)
                        .flatMap(Arrays::stream)
                        .flatMap(ProcessTable::readChildren)
                        .flatMap(ProcessTable::streamTree));
    }

    private static Stream<ProcessHandle> readChildren(File threadDirectory) {
        try (InputStream input = new FileInputStream(new File(threadDirectory, "children"))) {
            return Arrays.stream(new String(input.readAllBytes(), StandardCharsets.ISO_8859_1).split(" ", -1))
                    .filter(pid -> !pid.isEmpty())
                    .flatMap(pid -> ProcessHandle.of(Long.parseLong(pid)).stream());
        } catch (IOException e) {
            return Stream.of();
        }
    }

    /** Returns the processes of the session that {@code leader} has or had. */
    static List<ProcessHandle> listSession(Process leader) {
        return getTableAfter(System.nanoTime()).stream()
                .filter(entry -> entry.sessionId() == leader.pid())
                .flatMap(entry -> ProcessHandle.of(entry.pid()).stream())
                // The kernel may have reused the pid since the scan.
                .filter(handle -> readEntry(handle.pid())
                        .filter(entry -> entry.sessionId() == leader.pid())
                        .isPresent())
                .toList();
    }

    /** Returns whether {@code member} runs outside the process group of {@code leader}. */
    static boolean hasOtherGroup(ProcessHandle member, Process leader) {
        return readEntry(member.pid())
                .filter(entry -> entry.groupId() != leader.pid())
                .isPresent();
    }

    /** Returns whether the pipe to {@code process} holds bytes, or false outside Linux. */
    static boolean hasUnreadInput(Process process) {
        try (InputStream input = new FileInputStream(new File(PROC_DIRECTORY, process.pid() + "/fd/0"))) {
            return input.available() > 0;
        } catch (IOException e) {
            return false;
        }
    }

    /** Returns the result of a scan that started after {@code requestNanos}. */
    private static synchronized List<Entry> getTableAfter(long requestNanos) {
        if (scanStartNanos - requestNanos <= 0) {
            scanStartNanos = System.nanoTime();
            entries = Arrays.stream(Objects.requireNonNullElse(PROC_DIRECTORY.list(), new String[0]))
                    .filter(name -> Character.isDigit(name.charAt(0)))
                    .flatMap(name -> readEntry(Long.parseLong(name)).stream())
                    .toList();
        }
        return entries;
    }

    /** Returns nothing if the process {@code pid} has exited. */
    private static Optional<Entry> readEntry(long pid) {
        // An interrupt would close a channel, but does not affect this stream.
        try (InputStream input = new FileInputStream(new File(PROC_DIRECTORY, pid + "/stat"))) {
            String stat = new String(input.readNBytes(STAT_PREFIX_BYTES), StandardCharsets.ISO_8859_1);
            // The command name is in parentheses, and may contain spaces and parentheses itself.
            String[] fields = stat.substring(stat.lastIndexOf(')') + 1).split(" ", 6);
            return fields.length < 6
                    ? Optional.empty()
                    : Optional.of(new Entry(
                            pid, Long.parseLong(fields[2]), Long.parseLong(fields[3]), Long.parseLong(fields[4])));
        } catch (IOException e) {
            return Optional.empty();
        }
    }
}
