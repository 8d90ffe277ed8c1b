package org.ldfi.targets.external;

import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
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
import org.ldfi.model.FaultSet;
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
 * <p>Pipe reads and writes cannot be interrupted, so they run on separate threads while the caller waits with a
 * timeout. Exception messages contain no experiment id or process id, because a repeated failure must give the same
 * reason. {@link #close} may be called from any thread.
 */
public final class ExternalTarget implements Target {
    private static final int EXIT_NOT_EXECUTABLE = 126;
    private static final int EXIT_NOT_FOUND = 127;

    /** How long a process that ignores the end of its input is watched for further output. */
    private static final long END_OF_OUTPUT_TIMEOUT_MS = 1000;

    private final ShellCommand command;
    private final Duration timeout;
    private final BuildWatch buildWatch;
    private final CounterNameCheck counterNames;
    private final SecondAnswerCheck secondAnswers;
    private final RetainedStateCheck retainedState;
    private final ExecutorService pipeExecutor = Executors.newCachedThreadPool(task -> {
        Thread thread = new Thread(task, "target-pipe");
        thread.setDaemon(true);
        return thread;
    });
    private @Nullable Connection connection;

    /** Set once the input of the current process is closed. It completes when the rest of the output has been read. */
    private @Nullable CompletableFuture<Void> endOfOutput;

    private volatile boolean isClosed;
    private long lastId;
    /** The id of the first question of the current process. */
    private long firstId;

    private long startAllowanceMs;
    private int startGeneration;
    private boolean offersProbes;
    private List<String> declaredKinds = List.of();
    /** Only the first answer of a process needs to have them. */
    private Map<String, String> serviceDigests = Map.of();
    /** Whether an exit now cannot be the effect of a fault. */
    private volatile boolean isFirstRunWithoutFaults;

    private record Connection(ProcessTree processTree, AnswerReader answers) {}

    ExternalTarget(
            ShellCommand command,
            Duration timeout,
            BuildWatch buildWatch,
            CounterNameCheck counterNames,
            SecondAnswerCheck secondAnswers,
            RetainedStateCheck retainedState) {
        this.retainedState = retainedState;
        this.secondAnswers = secondAnswers;
        this.command = command;
        this.timeout = timeout;
        this.buildWatch = buildWatch;
        this.counterNames = counterNames;
    }

    @Override
    public Evidence run(Experiment experiment) throws TargetException {
        long startMs = retainedState.getTimeMs();
        if (lastId > 0 && retainedState.needsNewProcess()) {
            replaceProcess(false);
        }
        Evidence evidence = runOnce(experiment);
        long endMs = retainedState.getTimeMs();
        if (lastId == firstId) {
            retainedState.recordFirstAnswer(endMs - startMs);
            return evidence;
        }
        if (!Boolean.TRUE.equals(evidence.passed())
                || evidence.nondeterminism() != null
                || !retainedState.claimRepeat(experiment.faults(), endMs - startMs)) {
            return evidence;
        }
        try {
            replaceProcess(true);
            lastId = 0;
            return RetainedStateCheck.compareRuns(experiment, evidence, runOnce(experiment));
        } finally {
            retainedState.recordRepeat(endMs - startMs, retainedState.getTimeMs() - endMs);
        }
    }

    /** The next experiment would have met its timeout in the used process, so the start must not count against it. */
    private void replaceProcess(boolean isRepeat) {
        stopProcess();
        startAllowanceMs = retainedState.getStartAllowanceMs(isRepeat);
    }

    private Evidence runOnce(Experiment experiment) throws TargetException {
        isFirstRunWithoutFaults = lastId == 0 && experiment.faults().size() == 0;
        Answer answer = awaitAnswer(id -> EvidenceWriter.encodeExperiment(id, experiment), experiment.faults());
        offersProbes = answer.offersProbes();
        declaredKinds = answer.faultKinds();
        checkFaultKinds(experiment.faults().faults().stream().map(Fault::kind).toList());
        counterNames.addRun(answer.evidence(), answer.assertedCounters(), answer.incrementedCounters());
        Promises promises = answer.evidence().promises();
        // A warm start skips the runs that could show a misspelt counter. An answer without digests prevents it.
        boolean mayBeMisspelt =
                experiment.faults().size() == 0 && !answer.incrementedCounters().containsAll(answer.assertedCounters());
        return answer.evidence().withPromises(promises.withServiceDigests(mayBeMisspelt ? Map.of() : serviceDigests));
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
        Answer answer = awaitAnswer(id -> ProbeWriter.encodeProbe(id, probe), null);
        counterNames.addRun(answer.assertedCounters(), answer.incrementedCounters());
        List<Evidence> traces = new ArrayList<>();
        for (Evidence trace : answer.traces()) {
            // The last trace may be a control run, whose nondeterminism would be blamed on this machine.
            traces.add(trace.withDefaults(
                    answer.evidence().version(),
                    traces.isEmpty() ? answer.evidence().nondeterminism() : null));
        }
        return Optional.of(traces);
    }

    private Answer awaitAnswer(LongFunction<byte[]> question, @Nullable FaultSet faults) throws TargetException {
        Answer answer = askProcess(question, faults);
        while (!buildWatch.confirmStart(startGeneration)) {
            stopProcess();
            answer = askProcess(question, faults);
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

    private Answer askProcess(LongFunction<byte[]> question, @Nullable FaultSet faults) throws TargetException {
        long timeoutMs = timeout.plusMillis(startAllowanceMs).toMillis();
        startAllowanceMs = 0;
        try {
            return submitQuestion(question, faults).get(timeoutMs, TimeUnit.MILLISECONDS);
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

    private synchronized Future<Answer> submitQuestion(LongFunction<byte[]> question, @Nullable FaultSet faults)
            throws TargetException {
        if (isClosed) {
            throw TargetException.ofInfrastructure("the target is closed");
        }
        if (endOfOutput != null) {
            stopProcess();
        }
        long id = ++lastId;
        byte[] line = question.apply(id);
        boolean isNewProcess = connection == null;
        Connection current = connection == null ? startProcess() : connection;
        connection = current;
        firstId = isNewProcess ? id : firstId;
        Process process = current.processTree().getProcess();
        CompletableFuture<Optional<Answer>> answer = current.answers().expectAnswer(id, faults);
        if (isNewProcess) {
            pipeExecutor.execute(current.answers()::readLines);
            CompletableFuture.delayedExecutor(RetainedStateCheck.READ_TIMEOUT_MS, TimeUnit.MILLISECONDS)
                    .execute(() -> {
                        if (!answer.isDone() && ProcessTable.hasUnreadInput(process)) {
                            retainedState.recordSlowStart();
                        }
                    });
        }
        pipeExecutor.execute(() -> writeQuestion(process, line));
        // A process that has closed its output and keeps running reaches the experiment timeout.
        return answer.thenCompose(result -> result.map(CompletableFuture::completedFuture)
                .orElseGet(() -> process.onExit()
                        .thenCompose(exited -> CompletableFuture.failedFuture(describeExit(exited.exitValue())))));
    }

    private Connection startProcess() throws TargetException {
        startGeneration = buildWatch.beginStart();
        try {
            ProcessTree tree = ProcessTree.start(ProcessTree.markDaemons(command.createBuilder(Map.of()))
                    .redirectError(ProcessBuilder.Redirect.INHERIT));
            return new Connection(tree, new AnswerReader(tree.getProcess().getInputStream(), secondAnswers));
        } catch (IOException e) {
            throw TargetException.ofInfrastructure("cannot start '" + command.text() + "': " + e.getMessage());
        }
    }

    private static void writeQuestion(Process process, byte[] question) {
        try {
            OutputStream input = process.getOutputStream();
            input.write(question);
            input.flush();
        } catch (IOException e) {
            // The process has closed its input, as by exiting. What it wrote before that must still be read.
        }
    }

    /** Closes the input of an idle process, and reads what it has written since its last answer. The next run starts a new one. */
    synchronized CompletableFuture<Void> readRemainingOutput() {
        Connection current = connection;
        if (endOfOutput == null && current != null && current.answers().isIdle()) {
            pipeExecutor.execute(() -> closeInput(current.processTree().getProcess()));
            endOfOutput = current.answers()
                    .getEndOfOutput()
                    .completeOnTimeout(null, END_OF_OUTPUT_TIMEOUT_MS, TimeUnit.MILLISECONDS);
        }
        return endOfOutput == null ? CompletableFuture.completedFuture(null) : endOfOutput;
    }

    private static void closeInput(Process process) {
        try {
            process.getOutputStream().close();
        } catch (IOException e) {
            // The process has closed its end already.
        }
    }

    boolean isClosed() {
        return isClosed;
    }

    private Exception describeExit(int exitCode) {
        if (isFirstRunWithoutFaults && (exitCode == EXIT_NOT_FOUND || exitCode == EXIT_NOT_EXECUTABLE)) {
            return new InputException("command '" + command.text() + "' exited with code " + exitCode
                    + ": a program was not found or is not executable");
        }
        return new TargetException("the target exited with code " + exitCode + " before it answered");
    }

    @Override
    public synchronized void close() {
        if (!isClosed) {
            isClosed = true;
            stopProcess();
            pipeExecutor.shutdown();
        }
    }

    private synchronized void stopProcess() {
        if (connection != null) {
            readRemainingOutput().join();
            connection.processTree().close();
            connection = null;
            endOfOutput = null;
        }
    }
}
