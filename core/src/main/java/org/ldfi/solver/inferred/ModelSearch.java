package org.ldfi.solver.inferred;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.ldfi.model.Interner;
import org.ldfi.model.LimitExceededException;
import org.ldfi.solver.Search;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.StrategyContext;
import org.ldfi.solver.Task;
import org.ldfi.solver.TaskListener;
import org.ldfi.solver.diagram.FailingSetDiagram;
import org.ldfi.solver.inferred.learn.ModelTarget;
import org.ldfi.solver.inferred.proto.Delta;
import org.ldfi.solver.inferred.proto.FailingSets;
import org.ldfi.solver.inferred.proto.Job;
import org.ldfi.solver.inferred.proto.Plan;
import org.ldfi.solver.proto.TaskResultMessage;

/** A guarded search of the learned model. Its solver jobs and its runs of the model are all jobs of the campaign. */
final class ModelSearch implements TaskListener {
    private static final int AUDIT_COUNT = 10;

    /** A worker returns the sets with their causes in one result, which has this limit. */
    private static final long MAX_RESULT_BYTES = 64 << 20;

    /** The tag and the length of an entry, or of a fault id in it. */
    private static final int FIELD_HEADER_BYTES = 2;

    private final StrategyContext context;
    private final int planNumber;
    private final Search search;
    private final Map<Long, Task> unsentTasks = new LinkedHashMap<>();
    private final Map<Long, Long> jobIdsByTaskId = new HashMap<>();
    private int publishedCount;

    ModelSearch(SearchOptions options, StrategyContext context, int planNumber, Plan plan) {
        this.context = context;
        this.planNumber = planNumber;
        search = new Search(createOptions(options, plan), Search.UNLIMITED_EXPERIMENTS);
        search.setTaskListener(this);
        sendTasks();
    }

    /** Returns the options of the search that {@code plan} asks for. */
    static SearchOptions createOptions(SearchOptions options, Plan plan) {
        return new SearchOptions(
                options.maxFaults(),
                options.maxCrashes(),
                List.of(plan.getSeed()),
                IntStream.range(0, plan.getModelRequestCount())
                        .mapToObj(ModelTarget::createRequest)
                        .toList(),
                options.filter(),
                SearchOptions.Mode.GUARDED,
                SearchOptions.Packing.ON,
                1,
                AUDIT_COUNT,
                List.of(),
                List.of(),
                options.workerCount());
    }

    @Override
    public void onTaskOpened(Task task) {
        unsentTasks.put(task.id(), task);
    }

    @Override
    public void onTaskClosed(Task task) {
        unsentTasks.remove(task.id());
        Long jobId = jobIdsByTaskId.remove(task.id());
        if (jobId != null) {
            context.cancelJob(jobId);
        }
    }

    void acceptAnswer(ByteString answer) {
        search.applyResult(SolverCodec.decodeResult(SolverCodec.parseMessage(TaskResultMessage.parser(), answer)));
        sendTasks();
    }

    /** A job needs the deltas that were published before it, so those go first. */
    private void sendTasks() {
        for (ByteString delta : search.getDeltas(publishedCount, search.getLineageVersion())) {
            context.publishDelta(
                    Delta.newBuilder().setModelSearchDelta(delta).build().toByteString());
        }
        publishedCount = search.getLineageVersion();
        for (Task task : unsentTasks.values()) {
            Job.ModelTask.Builder job =
                    Job.ModelTask.newBuilder().setPlan(planNumber).setTask(SolverCodec.encodeTask(task));
            jobIdsByTaskId.put(
                    task.id(),
                    context.requestJob(
                            Job.newBuilder().setModelTask(job).build().toByteString(), task.priority()));
        }
        unsentTasks.clear();
    }

    Search getSearch() {
        return search;
    }

    /** Cancels the remaining jobs, and returns the model's failing sets. */
    FailingSets finishSearch() {
        new ArrayList<>(search.getOpenTasks()).forEach(this::onTaskClosed);
        if (computeMinResultBytes(search.getFailingSets()) > MAX_RESULT_BYTES) {
            throw new LimitExceededException("the failing sets of the inferred model take more than " + MAX_RESULT_BYTES
                    + " bytes, which is the limit of one result; lower --max-faults, or narrow the scope");
        }
        FailingSets.Builder sets = FailingSets.newBuilder();
        Interner<BitSet> scopes = new Interner<>();
        search.streamFailingSets()
                .forEach(set -> sets.addEntriesBuilder()
                        .addAllFaultIds(set.faults().getIds())
                        .setScope(scopes.internValue(set.requests())));
        scopes.getValues().forEach(scope -> sets.addScopes(SolverCodec.encodeBitSet(scope)));
        return sets.build();
    }

    /** Returns a lower bound on the size of a result that lists each of {@code sets} once. It lists none itself. */
    static double computeMinResultBytes(FailingSetDiagram sets) {
        int idBytes = FIELD_HEADER_BYTES
                + sets.getFaults().stream()
                        .mapToInt(fault -> fault.getId().length())
                        .min()
                        .orElse(0);
        double[] byteCount = {0};
        sets.withoutRequests()
                .countSets(
                        (label, size, count) -> byteCount[0] += (double) count * (FIELD_HEADER_BYTES + size * idBytes));
        return byteCount[0];
    }
}
