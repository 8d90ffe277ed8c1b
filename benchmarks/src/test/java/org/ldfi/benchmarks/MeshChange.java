package org.ldfi.benchmarks;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.ldfi.meshfile.MeshFile;
import org.snakeyaml.engine.v2.api.Dump;
import org.snakeyaml.engine.v2.api.DumpSettings;
import org.snakeyaml.engine.v2.api.Load;
import org.snakeyaml.engine.v2.api.LoadSettings;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Writes a copy of each mesh with a change to a few random services, as a day's deployments would make. */
@Command(name = "MeshChange", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class MeshChange implements Callable<Integer> {
    private enum Change {
        NEW_OPTIONAL_CALL,
        HIGHER_LATENCY,
        ONE_MORE_ATTEMPT,
        LONGER_TIMEOUT,
        ONE_MORE_REPLICA
    }

    @Parameters(paramLabel = "MESH", arity = "1..*")
    private List<Path> meshFiles;

    @Option(names = "--output", required = true, description = "Receives NAME-changed.yaml for each mesh.")
    private Path outputDirectory;

    @Option(names = "--services", description = "How many services change. Only services that make calls are chosen.")
    private int serviceCount = 5;

    @Option(names = "--no-new-calls", description = "No change adds a call.")
    private boolean keepsCalls;

    @Option(names = "--seed")
    private long seed = 1;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new MeshChange()).execute(arguments));
    }

    @Override
    public Integer call() throws IOException {
        Files.createDirectories(outputDirectory);
        LoadSettings settings =
                LoadSettings.builder().setCodePointLimit(Integer.MAX_VALUE).build();
        for (Path meshFile : meshFiles) {
            Map<String, Object> mesh = asMap(new Load(settings).loadFromString(Files.readString(meshFile)));
            String name = meshFile.getFileName().toString().replaceFirst("(\\.[^.]*)?$", "-changed.yaml");
            System.out.println(name + ": " + changeServices(asMap(mesh.get("services")), new Random(seed)));
            // This throws if the changed mesh is invalid.
            MeshFile.read(Files.writeString(
                    outputDirectory.resolve(name),
                    new Dump(DumpSettings.builder().build()).dumpToString(mesh)));
        }
        return 0;
    }

    private Map<String, Change> changeServices(Map<String, Object> services, Random random) {
        List<String> leafEndpointNames = new ArrayList<>();
        Map<String, Map<String, Object>> endpointsByService = new LinkedHashMap<>();
        services.forEach((name, service) -> asMap(asMap(service).get("endpoints"))
                .forEach((endpointName, endpoint) -> {
                    if (listSteps(asMap(endpoint), "steps").isEmpty()) {
                        leafEndpointNames.add(name + "." + endpointName);
                    } else if (streamCalls(asMap(endpoint), "steps").findAny().isPresent()) {
                        endpointsByService.putIfAbsent(name, asMap(endpoint));
                    }
                }));
        List<String> names = new ArrayList<>(endpointsByService.keySet());
        Collections.shuffle(names, random);
        Map<String, Change> changesByService = new LinkedHashMap<>();
        for (String name : names.stream().limit(serviceCount).toList()) {
            int firstIndex = keepsCalls ? 1 : 0;
            Change change =
                    Change.values()[firstIndex + changesByService.size() % (Change.values().length - firstIndex)];
            changesByService.put(name, change);
            Map<String, Object> endpoint = endpointsByService.get(name);
            Map<String, Object> call =
                    streamCalls(endpoint, "steps").findFirst().orElseThrow();
            switch (change) {
                case NEW_OPTIONAL_CALL ->
                    addOptionalCall(endpoint, leafEndpointNames.get(random.nextInt(leafEndpointNames.size())));
                case HIGHER_LATENCY -> addToValue(endpoint, "latency_ms", 1, 2);
                case ONE_MORE_ATTEMPT -> addToValue(call, "attempts", 1, 1);
                case LONGER_TIMEOUT -> addToValue(call, "timeout_ms", 1000, 5);
                case ONE_MORE_REPLICA -> addToValue(asMap(services.get(name)), "replicas", 1, 1);
            }
        }
        return changesByService;
    }

    private static void addOptionalCall(Map<String, Object> endpoint, String callee) {
        Map<String, String> results = new TreeMap<>(Map.of("error", "ok", "timeout", "ok", "unavailable", "ok"));
        Map<String, Object> step =
                new TreeMap<>(Map.of("name", "added", "call", callee, "timeout_ms", 20, "map", results));
        endpoint.put(
                "steps",
                Stream.concat(listSteps(endpoint, "steps").stream(), Stream.of(step))
                        .toList());
    }

    private static void addToValue(Map<String, Object> node, String key, int defaultValue, int increment) {
        node.put(key, (int) node.getOrDefault(key, defaultValue) + increment);
    }

    private static Stream<Map<String, Object>> streamCalls(Map<String, Object> node, String key) {
        return listSteps(node, key).stream()
                .flatMap(step -> step.containsKey("call") ? Stream.of(step) : streamCalls(step, "parallel"));
    }

    private static List<Map<String, Object>> listSteps(Map<String, Object> node, String key) {
        return ((List<?>) node.getOrDefault(key, List.of()))
                .stream().map(MeshChange::asMap).toList();
    }

    @SuppressWarnings("unchecked") // Every key in a mesh file is a string.
    private static Map<String, Object> asMap(Object node) {
        return (Map<String, Object>) node;
    }
}
