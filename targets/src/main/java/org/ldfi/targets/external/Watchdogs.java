package org.ldfi.targets.external;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;

/** Starts the shells that act for this JVM once it has been killed or paused. */
public final class Watchdogs {
    /** While a link of this name in the directory of {@link #deleteAfterKill} resolves, the deletion waits, for at most 10 minutes. */
    public static final String IN_USE_LINK_NAME = "in-use";

    /** The delay lets the watchdogs of the {@linkplain ProcessTree trees} kill the processes that write to the directory. */
    private static final String DELETION_SCRIPT = """
            trap '' INT TERM HUP
            read -r line && exit
            sleep 1
            wait_count=0
            while [ -e "$0/$1" ] && [ $((wait_count += 1)) -le 600 ]; do sleep 1; done
            rm -rf -- "$0"
            """;

    /** The delay lets the watchdogs of the trees kill a command that is starting services. The timer kills this watchdog's process group. */
    private static final String COMMAND_SCRIPT = """
            trap '' INT TERM HUP
            read -r line && exit
            sleep 0.3
            (
              wait_count=0
              while [ $((wait_count += 1)) -le "$1" ]; do sleep 1; done
              rm -f -- "$0$$"
              kill -s KILL -- -$$
            ) >/dev/null &
            shift
            [ -e "$LDFI_REVOCATION_FILE" ] || (trap - INT TERM HUP; exec "$@" </dev/null >/dev/null)
            kill -s KILL $!
            rm -f -- "$0$$"
            """;

    /** It polls once a second, in a subshell that ends with the standard input. The watchdogs of the trees have the revocation file as an argument. */
    private static final String REVOCATION_SCRIPT = """
            trap '' INT TERM HUP USR1
            (
              missed_count=0 last_time=
              while [ $missed_count -lt "$3" ]; do
                sleep 1
                time=$(stat -c %y "$0") || exit
                [ "$time" = "$last_time" ] && missed_count=$((missed_count + 1)) || missed_count=0
                last_time=$time
              done
              mv "$0" "$1" || exit
              kill -s USR1 $(grep -lsF -- "$1" /proc/[0-9]*/cmdline | cut -d / -f 3)
              rm -f -- "$2"
            ) &
            read -r line
            kill -s KILL -- -$$ || { [ -e "$0" ] && kill -s KILL $!; }
            wait
            """;

    private Watchdogs() {}

    /** Returns a watchdog that deletes {@code directory} if this JVM ends before {@link #stopWatchdog}. */
    public static Process deleteAfterKill(Path directory) throws IOException {
        return ProcessTree.startWatchdog(DELETION_SCRIPT, directory.toString(), IN_USE_LINK_NAME);
    }

    /**
     * Returns a watchdog that runs {@code command} if this JVM ends before {@link #stopWatchdog}, unless its {@linkplain
     * ProcessTree#setRevocationFile revocation file} exists. It then deletes the file named {@code markerPrefix} and its own process id.
     * The command is killed after {@code timeout}, rounded up to seconds.
     */
    public static Process runAfterKill(ProcessBuilder command, String markerPrefix, Duration timeout)
            throws IOException {
        String timeoutSeconds = Long.toString(timeout.plusMillis(999).toSeconds());
        return ProcessTree.startWatchdog(
                command.command(Stream.concat(Stream.of(markerPrefix, timeoutSeconds), command.command().stream())
                        .toList()),
                COMMAND_SCRIPT);
    }

    /**
     * Returns a watchdog that acts once {@code heartbeatFile} has not changed for {@code timeoutSeconds}, on Linux. It moves that file to {@code
     * revocationFile}, kills the trees {@linkplain ProcessTree#setRevocationFile with that revocation file}, and deletes {@code dependentFile}.
     */
    public static Process revokeAfterPause(
            Path heartbeatFile, Path revocationFile, Path dependentFile, int timeoutSeconds) throws IOException {
        return ProcessTree.startWatchdog(
                REVOCATION_SCRIPT,
                heartbeatFile.toString(),
                revocationFile.toString(),
                dependentFile.toString(),
                Integer.toString(timeoutSeconds));
    }

    /** Ends {@code watchdog} without its action, and waits for its exit. */
    public static void stopWatchdog(Process watchdog) {
        try (var input = watchdog.getOutputStream()) {
            input.write('\n');
        } catch (IOException e) {
            // The watchdog has already exited.
        }
        watchdog.onExit().join();
    }
}
