package org.ldfi.campaign;

import com.google.protobuf.Descriptors.FieldDescriptor;
import java.lang.management.ManagementFactory;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.ldfi.solver.Search;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.Task;
import org.ldfi.solver.guarded.proto.Job;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs each step of each task for benchmarks/campaigns/timeline.py, which shows where a campaign's time goes. It is off unless the
 * logger {@code timeline} has the level {@code debug}, because it writes eight lines for a task; journal/where-the-time-goes.md.
 */
public final class Timeline {
    private static final Logger LOGGER = LoggerFactory.getLogger("timeline");

    private Timeline() {}

    public static void recordStep(String step, long campaignId, long taskId) {
        recordStep(step, campaignId, taskId, () -> "");
    }

    /** {@code fields} returns words of the form {@code name=value}. */
    public static void recordStep(String step, long campaignId, long taskId, Supplier<String> fields) {
        if (LOGGER.isDebugEnabled()) {
            LOGGER.debug("{} campaign={} task={} {}", step, campaignId, taskId, fields.get());
        }
    }

    /** Records an event that belongs to no task. */
    public static void recordEvent(String event, Supplier<String> fields) {
        if (LOGGER.isDebugEnabled()) {
            LOGGER.debug("{} {}", event, fields.get());
        }
    }

    /** Returns the CPU time of the calling thread, or 0 if the timeline is off. */
    public static long getCpuTimeUs() {
        return LOGGER.isDebugEnabled() ? ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() / 1000 : 0;
    }

    public static String describeTask(Search search, Task task) {
        if (task instanceof Task.Run run) {
            return "kind=" + run.purpose().name().toLowerCase(Locale.ROOT) + " round=" + search.getRound(run.id())
                    + " faults=" + run.experiment().faults().size();
        }
        if (search.getMode() != SearchOptions.Mode.GUARDED) {
            return "kind=job";
        }
        Job job = SolverCodec.parseMessage(Job.parser(), ((Task.Solve) task).job());
        return "kind=job:" + job.getKind().name().toLowerCase(Locale.ROOT) + job.getSize()
                + job.getAllFields().keySet().stream()
                        .filter(field -> field.getType() == FieldDescriptor.Type.BOOL
                                || field.getName().equals("subproblem"))
                        .map(field -> "," + field.getName())
                        .collect(Collectors.joining());
    }
}
