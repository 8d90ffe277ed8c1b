package org.ldfi.targets.external;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * A process and everything that it starts. The tree ends on {@link #close}, and also when this JVM is killed.
 *
 * <p>The process leads a new session, which also holds children that have been orphaned or have a process group of their own. A
 * watchdog shell, in another session, kills them when its standard input, a pipe from this JVM, reaches end of file. Without
 * {@code setsid} (macOS), the watchdog signals the process alone and {@link #close} signals its descendants.
 *
 * <p>If this JVM ends without {@link #close}, the watchdog also finds the processes that have left the session: by an environment variable
 * that the tree inherits, and as children of those that it has found.
 *
 * <p>Once the session is empty, the kernel may give its id to an unrelated one, all of whose members start after the exit of the process. So
 * the watchdog records that time, as the start time of a subshell. From then on it signals the session only if a member is older, or has
 * that environment variable.
 *
 * <p>The watchdog starts first. This JVM may be killed before it has sent the pid, so on Linux the process also writes
 * its pid to that pipe, and does not run the command if the watchdog has already exited.
 */
public final class ProcessTree implements AutoCloseable {
    private static final String SESSION_SCRIPT = "command -v setsid >/dev/null && exec setsid \"$@\"; exec \"$@\"";
    private static final String REGISTRATION_SCRIPT = """
            { echo $$ >"/proc/$0/fd/0" || kill -0 "$0"; } 2>/dev/null && [ ! -e "$LDFI_REVOCATION_FILE" ] && exec "$@"
            """;
    private static final String WATCHDOG_SCRIPT = """
            trap '' INT TERM HUP
            echo
            read -r pid || exit
            is_closing= level= members= exit_time=
            list_pids() { grep -lsE "$1" /proc/[0-9]*/"$2" | cut -d / -f 3; }
            list_session() { list_pids "\\) . [0-9]+ [0-9]+ $pid [^)]*$" stat; }
            read_start_time() { start_time=; read -r stat <"/proc/$1/stat" && set -- ${stat##*) } && start_time=${20}; }
            read_start_time "$pid"
            own_start_time=$start_time
            owns_session() {
              read_start_time "$pid" && { [ "$start_time" = "$own_start_time" ]; return; }
              [ "$exit_time" ] || return 0
              for member in $(list_session); do
                read_start_time "$member" && [ "$start_time" -le "$exit_time" ] && return
                grep -qs "$0=" "/proc/$member/environ" && return
              done
              return 1
            }
            signal_group() {
              kill -s 0 -- "-$pid" && { owns_session && kill -s "$1" -- "-$pid"; return; }
              command -v setsid >/dev/null || [ "$exit_time" ] || kill -s "$1" "$pid"
            }
            kill_tree() {
              [ "$is_closing" ] || level=$(owns_session && list_session; list_pids "$0=" environ)
              while [ "$level" ]; do
                members="$members $level"
                level=$(list_pids "\\) . ($(echo $level | tr ' ' '|')) [^)]*$" stat)
              done
              signal_group KILL
              kill -s KILL $members
              exit
            }
            trap kill_tree USR1
            while read -r line; do
              case $line in
                EXIT) exit_time=$(read_start_time self; echo "${start_time:-0}") ;;
                CHECK) owns_session && printf 1 || printf 0 ;;
                TERM) signal_group TERM ;;
                CLOSE) is_closing=1 ;;
              esac
            done
            kill_tree
            """;
    private static final String REVOCATION_VARIABLE = "LDFI_REVOCATION_FILE";
    private static final Duration TERMINATION_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration EXIT_POLL_INTERVAL = Duration.ofMillis(5);

    /** A tree that is never closed, so its watchdog acts when this JVM ends. */
    private static @Nullable ProcessTree jvmTree;

    private final String markerName;
    private final Process process;
    private final Process watchdog;

    private ProcessTree(String markerName, Process process, Process watchdog) {
        this.markerName = markerName;
        this.process = process;
        this.watchdog = watchdog;
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    public static ProcessTree start(ProcessBuilder builder) throws IOException {
        String markerName = "LDFI_PROCESS_TREE_" + UUID.randomUUID().toString().replace('-', '_');
        builder.environment().put(markerName, "1");
        Process watchdog =
                startWatchdog(WATCHDOG_SCRIPT, markerName, builder.environment().getOrDefault(REVOCATION_VARIABLE, ""));
        List<String> command = new ArrayList<>(List.of("sh", "-c", SESSION_SCRIPT, "sh"));
        command.addAll(List.of("sh", "-c", REGISTRATION_SCRIPT, Long.toString(watchdog.pid())));
        command.addAll(builder.command());
        try {
            // The watchdog writes a line once it has left this JVM's process group.
            if (watchdog.getInputStream().read() < 0) {
                throw new IOException("the watchdog process exited at its start");
            }
            Process process = builder.command(command).start();
            ProcessTree tree = new ProcessTree(markerName, process, watchdog);
            tree.sendLine(Long.toString(process.pid()));
            process.onExit().thenRun(tree::reportExit);
            return tree;
        } catch (IOException e) {
            watchdog.destroyForcibly();
            throw e;
        }
    }

    /** Runs {@code script} in a session of its own, with {@code arguments} from {@code $0} on. Its standard input ends with this JVM. */
    static Process startWatchdog(String script, String... arguments) throws IOException {
        return startWatchdog(new ProcessBuilder(arguments), script);
    }

    /** Runs {@code script} in the directory and environment of {@code builder}, with its command as the arguments. */
    static Process startWatchdog(ProcessBuilder builder, String script) throws IOException {
        List<String> command = new ArrayList<>(List.of("sh", "-c", SESSION_SCRIPT, "sh", "sh", "-c", script));
        command.addAll(builder.command());
        return builder.command(command)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
    }

    /** Keeps the command of {@code builder} from starting once {@code revocationFile} exists, and lets {@link #killTrees} find it. */
    public static void setRevocationFile(ProcessBuilder builder, Path revocationFile) {
        builder.environment().put(REVOCATION_VARIABLE, revocationFile.toString());
    }

    /** Kills the trees that any JVM has started with {@code revocationFile}, as if that JVM had been killed. */
    public static void killTrees(Path revocationFile) throws IOException, InterruptedException {
        List<ProcessHandle> watchdogs = ProcessHandle.allProcesses()
                .filter(handle -> List.of(handle.info().arguments().orElse(new String[0]))
                        .containsAll(List.of(WATCHDOG_SCRIPT, revocationFile.toString())))
                .toList();
        List<String> command = new ArrayList<>(List.of("sh", "-c", "kill -s USR1 \"$@\"; kill -s CONT \"$@\"", "sh"));
        watchdogs.forEach(watchdog -> command.add(Long.toString(watchdog.pid())));
        new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start()
                .waitFor();
        while (watchdogs.stream().anyMatch(ProcessTree::isRunning)) {
            Thread.sleep(EXIT_POLL_INTERVAL.toMillis());
        }
    }

    /**
     * Marks the processes of {@code builder}, so that daemons which outlive their tree end with this JVM. They do not end sooner, since
     * other trees may share them.
     */
    static synchronized ProcessBuilder markDaemons(ProcessBuilder builder) throws IOException {
        if (jvmTree == null) {
            jvmTree = start(new ProcessBuilder("cat"));
        }
        builder.environment().put(jvmTree.markerName, "1");
        return builder;
    }

    public Process getProcess() {
        return process;
    }

    /** Sends SIGTERM, then SIGKILL once all processes have exited or two seconds have passed. */
    @Override
    public synchronized void close() {
        List<ProcessHandle> members = hasOwnSession() ? ProcessTable.listSession(process) : List.of();
        Set<ProcessHandle> descendants = new LinkedHashSet<>(ProcessTable.listDescendants(process));
        descendants.addAll(members);
        boolean wasInterrupted = Thread.interrupted();
        try (var signals = watchdog.getOutputStream()) {
            sendLine("TERM");
            members.stream()
                    .filter(member -> ProcessTable.hasOtherGroup(member, process))
                    .forEach(ProcessHandle::destroy);
            long deadlineNanos = System.nanoTime() + TERMINATION_TIMEOUT.toNanos();
            wasInterrupted |= awaitExit(process);
            // A shell exits at once, while its children still release locks and shared memory.
            while (deadlineNanos - System.nanoTime() > 0 && descendants.stream().anyMatch(ProcessTree::isRunning)) {
                LockSupport.parkNanos(EXIT_POLL_INTERVAL.toNanos());
            }
            descendants.forEach(ProcessHandle::destroyForcibly);
            // That saves the watchdog its own scan of all processes.
            signals.write("CLOSE\n".getBytes(StandardCharsets.US_ASCII));
        } catch (IOException e) {
            // The watchdog has exited, so only this JVM can send signals.
            descendants.forEach(ProcessHandle::destroyForcibly);
        }
        wasInterrupted |= awaitExit(watchdog);
        process.toHandle().destroyForcibly();
        wasInterrupted |= awaitExit(process);
        if (wasInterrupted) {
            Thread.currentThread().interrupt();
        }
    }

    /** Returns whether the session with the id of the process is still that of this tree. */
    synchronized boolean hasOwnSession() {
        if (process.isAlive()) {
            return true;
        }
        try {
            sendLine("CHECK");
            return watchdog.getInputStream().read() == '1';
        } catch (IOException e) {
            // The watchdog has ended the tree.
            return false;
        }
    }

    private void reportExit() {
        try {
            sendLine("EXIT");
        } catch (IOException e) {
            // The watchdog has ended the tree.
        }
    }

    private void sendLine(String line) throws IOException {
        watchdog.getOutputStream().write((line + "\n").getBytes(StandardCharsets.US_ASCII));
        watchdog.getOutputStream().flush();
    }

    /** A zombie counts as alive, but has no command line. */
    private static boolean isRunning(ProcessHandle handle) {
        return handle.info().commandLine().isPresent();
    }

    /** Returns whether the wait was interrupted. */
    private static boolean awaitExit(Process process) {
        try {
            process.waitFor(TERMINATION_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
            return false;
        } catch (InterruptedException e) {
            return true;
        }
    }
}
