package org.ldfi.solver.inferred;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.ldfi.differential.TaskExecutor;
import org.ldfi.solver.Search;
import org.ldfi.solver.SearchWorker;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.Task;
import org.ldfi.solver.TaskResult;
import org.ldfi.solver.proto.TaskMessage;
import org.ldfi.solver.proto.TaskResultMessage;

/** A worker in a JVM of its own, so that its learner shares no identity hash code or static state with another. */
final class WorkerProcess implements AutoCloseable {
    private final Process process;
    private final DataOutputStream output;
    private int lineageVersion;

    WorkerProcess() throws IOException {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        process = new ProcessBuilder(
                        java,
                        "-Xmx512m",
                        "-XX:+UseSerialGC",
                        "-cp",
                        System.getProperty("java.class.path"),
                        WorkerProcess.class.getName())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        output = new DataOutputStream(process.getOutputStream());
    }

    /** Forgets the last campaign. */
    void resetLineage() {
        lineageVersion = 0;
    }

    /** Runs {@code task} of {@code search}, which is that of {@link InferredCase#generateSystem} for {@code seed}. */
    TaskResult executeTask(long seed, Search search, Task task) throws IOException {
        List<ByteString> deltas = search.getDeltas(lineageVersion, search.getLineageVersion());
        output.writeLong(seed);
        output.writeInt(lineageVersion);
        output.writeInt(deltas.size());
        for (ByteString delta : deltas) {
            BytesValue.of(delta).writeDelimitedTo(output);
        }
        SolverCodec.encodeTask(task).writeDelimitedTo(output);
        output.flush();
        lineageVersion = search.getLineageVersion();
        return SolverCodec.decodeResult(TaskResultMessage.parseDelimitedFrom(process.getInputStream()));
    }

    @Override
    public void close() {
        process.destroyForcibly();
    }

    public static void main(String[] arguments) throws IOException {
        DataInputStream input = new DataInputStream(System.in);
        Map<Long, InferredCase> cases = new HashMap<>();
        Map<Long, SearchWorker> workers = new HashMap<>();
        while (true) {
            InferredCase generated = cases.computeIfAbsent(input.readLong(), InferredCase::generateSystem);
            SearchWorker worker =
                    workers.computeIfAbsent(generated.seed(), seed -> new SearchWorker(generated.options()));
            int fromVersion = input.readInt();
            List<ByteString> deltas = new ArrayList<>();
            for (int count = input.readInt(); count > 0; count--) {
                deltas.add(BytesValue.parseDelimitedFrom(input).getValue());
            }
            worker.mergeDeltas(fromVersion, deltas);
            Task task = SolverCodec.decodeTask(TaskMessage.parseDelimitedFrom(input));
            SolverCodec.encodeResult(TaskExecutor.executeTask(worker, generated::target, task, 1))
                    .writeDelimitedTo(System.out);
            System.out.flush();
        }
    }
}
