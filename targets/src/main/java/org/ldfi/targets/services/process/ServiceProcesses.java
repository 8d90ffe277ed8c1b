package org.ldfi.targets.services.process;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.InputException;
import org.ldfi.targets.external.ShellCommand;
import org.ldfi.targets.services.process.Deployment.Instance;
import org.ldfi.targets.services.proxy.CallerLookup;
import org.ldfi.targets.state.Overlay;

/** The processes and commands of one copy of the system. Thread-safe. */
public interface ServiceProcesses extends CallerLookup, AutoCloseable {
    /** {@code exitCode} is -1 after a timeout, and {@code text} is the masked end of the output. */
    record CheckOutput(int exitCode, String text) {}

    Path getScratchDirectory();

    /** Returns a namespace for {@link #enterOverlay}, in which the scratch directory and the logs stay shared. */
    Overlay createOverlay(Overlay.Layout layout) throws Overlay.UnavailableException;

    /** Stops the system, and makes its next start use {@code newOverlay}. */
    void enterOverlay(Overlay newOverlay) throws IOException, InterruptedException;

    boolean hasOverlay();

    /**
     * Starts {@code instances}, and with {@code isWholeSystem} also the system's own {@code start} command. Waits until
     * the instances are ready, and passes each to {@code onListening} once it accepts connections.
     *
     * @throws InputException if a command fails, or an instance is not ready in time
     */
    void startInstances(List<Instance> instances, boolean isWholeSystem, Consumer<Instance> onListening)
            throws IOException, InterruptedException;

    /** Returns whether {@code instance} has a process of its own that has not left a daemon in its place. */
    boolean isRunning(Instance instance);

    List<Instance> findListeningInstances(List<Instance> instances);

    /**
     * Waits until the stopped {@code instances} have closed their ports. One that lives on would pass for a new process.
     *
     * @throws InputException if one that may hold state does not
     */
    void awaitClosedPorts(List<Instance> instances) throws IOException, InterruptedException;

    /** Runs the {@code stop} command before the first start, and returns the {@code instances} that go on listening. */
    List<Instance> stopEarlierSystem(List<Instance> instances) throws IOException, InterruptedException;

    /** Kills the processes of {@code instances} as a crash does, so that no shutdown handler runs. {@link #stopInstances} must follow. */
    void killInstances(Collection<Instance> instances) throws IOException;

    /** Runs the system's {@code start} command again if it has ended, since it may have loaded data into the instances. */
    void repeatFinishedStart() throws IOException, InterruptedException;

    /** Ends the processes of {@code instances}. */
    void stopInstances(Collection<Instance> instances);

    /** Runs the {@code stop} command, ends every process, and empties the scratch directory. It waits for a concurrent {@link #close}. */
    void stopSystem() throws IOException, InterruptedException;

    /** Runs {@code command}, if there is one, to its end. Returns the end of its output. */
    String runCommand(String label, @Nullable ShellCommand command) throws IOException, InterruptedException;

    /** Runs {@code command} with the additional {@code variables} and the standard {@code input}, for at most {@code timeout}. */
    CheckOutput runCheck(ShellCommand command, Map<String, String> variables, byte[] input, Duration timeout)
            throws IOException, InterruptedException;

    /** Returns the output of the {@code build_id} command, on one line, and records it so that a deployment is noticed. */
    String readBuildId() throws IOException, InterruptedException;

    /** Returns the build's id, or null if there is no {@code build_id} command or it needs a started system. */
    @Nullable
    String findBuildIdBeforeStart() throws IOException, InterruptedException;

    /** Describes a long-running command that has exited with an error, or a server that has exited at all. */
    @Nullable
    String findProcessFailure() throws IOException;

    /** Returns the last lines that the processes wrote, each after a line break and the name of its process. */
    String describeLogs() throws IOException;

    /** Returns the resident memory of the processes and their children, or 0 where {@code /proc} does not tell. */
    long measureMemoryBytes();

    /** Describes the servers and files outside this copy that its processes hold open. */
    Set<String> findOutsideResources() throws IOException;

    @Override
    void close();
}
