package org.ldfi.targets.httpmesh;

import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.ldfi.mesh.Action;
import org.ldfi.mesh.Condition;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.Step;
import org.ldfi.model.InputException;
import org.ldfi.model.Request;
import org.snakeyaml.engine.v2.api.Dump;
import org.snakeyaml.engine.v2.api.DumpSettings;

/** Writes the services file with which {@code ldfi run --services} starts and tests a served mesh. */
public final class ServicesFileWriter {
    private static final int LINE_WIDTH = 1000;
    /** A file with a {@code start} command gets one copy by default. These copies share nothing. */
    private static final int COPY_COUNT = 8;

    /** A run mostly waits for ticks, and the served mesh keeps the counters of each run apart. More would need too many connections. */
    private static final int CONCURRENCY = 4;

    private static final long MAX_TIME_MS = Duration.ofHours(1).toMillis();
    private static final long MIN_REQUEST_TIMEOUT_MS = 30_000;
    /** The ticks that a run's end waits for beyond the longest pause that the mesh configures. */
    private static final int SETTLE_MARGIN_TICKS = 3;

    private final Mesh mesh;
    private final Duration tick;
    /** For each attribute that a step tests, the values that it is compared with. */
    private final SortedMap<String, Set<String>> testedValues = new TreeMap<>();

    private long maxPauseMs;

    private ServicesFileWriter(Mesh mesh, Duration tick) {
        this.mesh = mesh;
        this.tick = tick;
        mesh.visitSteps(step -> {
            if (step.when() instanceof Condition.AttributeIn condition) {
                testedValues
                        .computeIfAbsent(condition.attribute(), key -> new HashSet<>())
                        .addAll(condition.values());
            }
            if (step.action() instanceof Action.Call call) {
                maxPauseMs = Math.max(maxPauseMs, getPauseMs(call));
            }
        });
    }

    /** Returns the file's text. {@code startCommand} must serve {@code mesh} with the same {@code tick}. */
    public static String formatServicesFile(Mesh mesh, Duration tick, String startCommand) {
        if (mesh.version() > 1) {
            throw new InputException("the HTTP mesh supports only a mesh of version 1");
        }
        return new Dump(DumpSettings.builder().setWidth(LINE_WIDTH).build())
                .dumpToString(new ServicesFileWriter(mesh, tick).createTree(startCommand));
    }

    private Map<String, Object> createTree(String startCommand) {
        String client = MeshAddresses.getClientName(mesh);
        Map<String, Object> root = new LinkedHashMap<>();
        root.put("version", 1);
        root.put("start", startCommand);
        root.put("stateless", true);
        root.put("warm_up_requests", 1);
        root.put("copies", COPY_COUNT);
        root.put("concurrency", CONCURRENCY);
        root.put("repeats", 1);
        root.put("late_window_ms", 0);
        root.put("settle_ms", scaleTime(maxPauseMs + 2L * mesh.networkLatencyMs() + SETTLE_MARGIN_TICKS));
        root.put("request", createRequestTemplate(client));
        if (!mesh.expectation().counters().isEmpty()) {
            String url = "$" + MeshAddresses.formatVariablePrefix(client) + "_UPSTREAM_URL"
                    + InstanceHandler.COUNTERS_PATH + "?run=$LDFI_RUN_ID";
            root.put(
                    "expect",
                    Map.of(
                            "command",
                            "result=$(curl -fsS --noproxy '*' \"" + url + "\") || exit 2; echo \"$result\"; test"
                                    + " \"$result\" = " + InstanceHandler.PASS));
        }
        Map<String, Object> services = new LinkedHashMap<>();
        services.put(client, Map.of("replicas", 1));
        mesh.services().forEach(service -> services.put(service.name(), Map.of("replicas", service.replicas())));
        root.put("services", services);
        root.put("requests", mesh.requests().stream().map(this::projectRequest).toList());
        return root;
    }

    private Map<String, Object> createRequestTemplate(String client) {
        Map<String, Object> request = new LinkedHashMap<>();
        request.put("service", client);
        request.put("method", "POST");
        request.put("path", InstanceHandler.REQUEST_PATH + "?seed=${seed}&run=${run_id}");
        request.put("headers", Map.of("Content-Type", "application/x-www-form-urlencoded"));
        request.put(
                "body",
                testedValues.keySet().stream()
                        .map(name -> WireFormat.encodeFormText(name) + "=${request." + name + "}")
                        .collect(Collectors.joining("&")));
        // Work that has missed its timeout goes on, so the run may outlast the client.
        long clientMs = getMaxDurationMs(mesh.entry())
                + mesh.telemetry().getSteps().stream()
                        .mapToLong(ServicesFileWriter::getMaxDurationMs)
                        .max()
                        .orElse(0);
        request.put("timeout_ms", Math.max(MIN_REQUEST_TIMEOUT_MS, scaleTime(2 * clientMs)));
        return request;
    }

    /** Keeps the tested attributes. The template needs each, so an absent one gets a value that no step lists. */
    private Map<String, String> projectRequest(Request request) {
        Map<String, String> attributes = new TreeMap<>();
        testedValues.forEach((name, values) -> {
            String unlistedValue = "absent";
            while (values.contains(unlistedValue)) {
                unlistedValue += "_";
            }
            attributes.put(name, request.attributes().getOrDefault(name, unlistedValue));
        });
        return attributes;
    }

    /** Returns the longest time for which a call has no attempt open. */
    private static long getPauseMs(Action.Call call) {
        return Objects.requireNonNullElse(call.hedgeDelayMs(), call.backoffMs());
    }

    private static long getMaxDurationMs(Step step) {
        long bodyMs = 1;
        if (step.action() instanceof Action.Call call) {
            bodyMs = call.attempts() * (call.timeoutMs() + getPauseMs(call));
        } else if (step.action() instanceof Action.Parallel parallel) {
            bodyMs = parallel.branches().stream()
                    .mapToLong(ServicesFileWriter::getMaxDurationMs)
                    .max()
                    .orElse(0);
        }
        Step fallback = step.fallback();
        return bodyMs + (fallback == null ? 0 : getMaxDurationMs(fallback));
    }

    private long scaleTime(long meshMs) {
        return Math.min(MAX_TIME_MS, Math.min(meshMs, MAX_TIME_MS) * tick.toMillis());
    }
}
