package org.ldfi.targets.external;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.CounterNameCheck;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultKind;
import org.ldfi.model.InputException;
import org.ldfi.model.OfferedKinds;
import org.ldfi.model.Probe;
import org.ldfi.model.Promises;
import org.ldfi.model.Target;
import org.ldfi.model.TargetException;
import org.ldfi.targets.build.BuildWatch;

/**
 * A long-running command that answers one experiment per line. Its standard error is this process's.
 *
 * <p>Pipe reads and writes cannot be interrupted, so they run on a separate thread while the caller waits with a
 * timeout. Exception messages contain no experiment id or process id, because a repeated failure must give the same
 * reason. {@link #close} may be called from any thread.
 */
public final class ExternalTarget implements Target {
    private static final int EXIT_NOT_EXECUTABLE = 126;
    private static final int EXIT_NOT_FOUND = 127;

    private final ShellCommand command;
    private final Duration timeout;
    private final BuildWatch buildWatch;
    private final CounterNameCheck counterNames;
    private final ExecutorService pipeExecutor = Executors.newSingleThreadExecutor(task -> {
        Thread thread = new Thread(task, "target-pipe");
        thread.setDaemon(true);
        return thread;
    });
    private @Nullable Connection connection;
    private volatile boolean isClosed;
    private long lastId;
    private int startGeneration;
    private boolean offersProbes;
    private List<String> declaredKinds = List.of();
    /** Only the first answer of a process needs to have them. */
    private Map<String, String> serviceDigests = Map.of();
    /** Whether an exit now cannot be the effect of a fault. */
    private volatile boolean isFirstRunWithoutFaults;

    private record Connection(ProcessTree processTree, LineReader answers) {}

    ExternalTarget(ShellCommand command, Duration timeout, BuildWatch buildWatch, CounterNameCheck counterNames) {
        this.command = command;
        this.timeout = timeout;
        this.buildWatch = buildWatch;
        this.counterNames = counterNames;
    }

    @Override
    public Evidence run(Experiment experiment) throws TargetException {
        isFirstRunWithoutFaults = lastId == 0 && experiment.faults().size() == 0;
        Answer answer = awaitAnswer(id -> EvidenceWriter.encodeExperiment(id, experiment));
        offersProbes = answer.offersProbes();
        declaredKinds = answer.faultKinds();
        checkFaultKinds(experiment.faults().faults().stream().map(Fault::kind).toList());
        counterNames.addRun(answer.evidence(), answer.assertedCounters(), answer.incrementedCounters());
        Promises promises = answer.evidence().promises();
        return answer.evidence().withPromises(promises.withServiceDigests(serviceDigests));
    }

    @Override
    public void checkFaultKinds(List<FaultKind> kinds) {
        for (FaultKind kind : kinds) {
            if (OfferedKinds.COMMAND.declarable().contains(kind) && !declaredKinds.contains(kind.getLabel())) {
                throw new InputException("command '" + command.text() + "' cannot inject '" + kind.getLabel()
                        + "' faults: its answer does not list them in 'fault_kinds'");
            }
        }
    }

    @Override
    public boolean offersProbes() {
        return offersProbes;
    }

    @Override
    public boolean runsSessionsInOrder() {
        return true;
    }

    @Override
    public Optional<List<Evidence>> runProbe(Probe probe) throws TargetException {
        isFirstRunWithoutFaults = false;
        Answer answer = awaitAnswer(id -> ProbeWriter.encodeProbe(id, probe));
        List<Evidence> traces = new ArrayList<>();
        for (Evidence trace : answer.traces()) {
            // The last trace may be a control run, whose nondeterminism would be blamed on this machine.
            traces.add(trace.withDefaults(
                    answer.evidence().version(),
                    traces.isEmpty() ? answer.evidence().nondeterminism() : null));
        }
        return Optional.of(traces);
    }

    private Answer awaitAnswer(LongFunction<byte[]> question) throws TargetException {
        Answer answer = askProcess(question);
        while (!buildWatch.confirmStart(startGeneration)) {
            stopProcess();
            answer = askProcess(question);
        }
        if (!answer.evidence().promises().serviceDigests().isEmpty()) {
            serviceDigests = answer.evidence().promises().serviceDigests();
        }
        if (answer.sourceDigest() != null) {
            buildWatch.recordId(BuildWatch.SOURCE_DIGEST, answer.sourceDigest());
        }
        answer.readFiles().stream().findFirst().ifPresent(buildWatch::recordUnversionedInput);
        return answer;
    }

    private Answer askProcess(LongFunction<byte[]> question) throws TargetException {
        try {
            return submitQuestion(question).get(timeout.toMillis(), TimeUnit.MILLISECONDS);
        } catch (TimeoutException e) {
            close();
            throw new TargetException("the target gave no answer within " + timeout.toMillis() + " ms");
        } catch (InterruptedException e) {
            close();
            Thread.currentThread().interrupt();
            throw TargetException.ofInfrastructure("interrupted while waiting for the target");
        } catch (ExecutionException e) {
            boolean wasClosed = isClosed;
            close();
            if (wasClosed) {
                throw TargetException.ofInfrastructure("the target was closed during the experiment");
            } else if (e.getCause() instanceof TargetException failure) {
                throw failure;
            } else if (e.getCause() instanceof InputException failure) {
                throw failure;
            }
            throw new IllegalStateException("cannot read the answer of '" + command.text() + "'", e.getCause());
        }
    }

    private synchronized Future<Answer> submitQuestion(LongFunction<byte[]> question) throws TargetException {
        if (isClosed) {
            throw TargetException.ofInfrastructure("the target is closed");
        }
        Connection current = connection == null ? startProcess() : connection;
        connection = current;
        long id = ++lastId;
        return pipeExecutor.submit(() -> exchangeLines(current, id, question.apply(id)));
    }

    private Connection startProcess() throws TargetException {
        startGeneration = buildWatch.beginStart();
        try {
            ProcessTree tree = ProcessTree.start(ProcessTree.markDaemons(command.createBuilder(Map.of()))
                    .redirectError(ProcessBuilder.Redirect.INHERIT));
            return new Connection(
                    tree, new LineReader(tree.getProcess().getInputStream(), EvidenceReader.MAX_ANSWER_BYTES));
        } catch (IOException e) {
            throw TargetException.ofInfrastructure("cannot start '" + command.text() + "': " + e.getMessage());
        }
    }

    private Answer exchangeLines(Connection current, long id, byte[] question)
            throws TargetException, InterruptedException {
        Process process = current.processTree().getProcess();
        try {
            OutputStream input = process.getOutputStream();
            input.write(question);
            input.flush();
            ByteBuffer line = current.answers().readLine();
            if (line == null) {
                throw describeExit(process);
            }
            Answer answer = EvidenceReader.parseAnswer(line);
            if (answer.id() != id) {
                throw new TargetException("the target's answer has the id of another experiment");
            }
            return answer;
        } catch (MalformedAnswerException e) {
            throw new TargetException("the target's answer is malformed: " + e.getMessage());
        } catch (IOException e) {
            throw describeExit(process);
        }
    }

    /** Waits for the exit code. A process that closed a pipe and keeps running reaches the experiment timeout. */
    private TargetException describeExit(Process process) throws InterruptedException {
        int exitCode = process.waitFor();
        if (isFirstRunWithoutFaults && (exitCode == EXIT_NOT_FOUND || exitCode == EXIT_NOT_EXECUTABLE)) {
            throw new InputException("command '" + command.text() + "' exited with code " + exitCode
                    + ": a program was not found or is not executable");
        }
        return new TargetException("the target exited with code " + exitCode + " before it answered");
    }

    @Override
    public synchronized void close() {
        if (!isClosed) {
            isClosed = true;
            pipeExecutor.shutdown();
            stopProcess();
        }
    }

    private synchronized void stopProcess() {
        if (connection != null) {
            connection.processTree().close();
            connection = null;
        }
    }
}
