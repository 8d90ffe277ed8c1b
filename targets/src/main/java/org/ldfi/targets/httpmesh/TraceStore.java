package org.ldfi.targets.httpmesh;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.ldfi.mesh.emulator.Counters;
import org.ldfi.mesh.service.Client;
import org.ldfi.mesh.service.RunTotals;

/** The state of the most recent requests. Each trace has its own counters, so requests never affect each other. */
final class TraceStore {
    /** Far more than the requests that one event loop can serve at once. */
    private static final int MAX_TRACE_COUNT = 20_000;

    private final int counterCount;
    private final Map<String, Counters> countersByTraceId = createCache();
    private final Map<String, Supplier<Client.Report>> checksByRunId = createCache();

    TraceStore(int counterCount) {
        this.counterCount = counterCount;
    }

    private static <V> Map<String, V> createCache() {
        return new LinkedHashMap<>(MAX_TRACE_COUNT, 1, true) {
            private static final long serialVersionUID = 1;

            @Override
            protected boolean removeEldestEntry(Map.Entry<String, V> eldest) {
                return size() > MAX_TRACE_COUNT;
            }
        };
    }

    Counters getCounters(String traceId) {
        return countersByTraceId.computeIfAbsent(traceId, key -> new Counters(counterCount));
    }

    /** Keeps the client of a request that has been answered, for {@link #checkCounters}. */
    void addRun(String runId, String traceId, Client client) {
        Counters counters = getCounters(traceId);
        checksByRunId.put(runId, () -> client.finishRun(RunTotals.ofCounters(counters::getTotal)));
    }

    /** Judges a run by its counters' current values, or returns null if no such run has been answered. */
    Client.@Nullable Report checkCounters(String runId) {
        Supplier<Client.Report> check = checksByRunId.get(runId);
        return check == null ? null : check.get();
    }
}
