package org.ldfi.meshfile;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.ldfi.mesh.Expectation;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.MeshDocument;
import org.ldfi.mesh.MeshLimits;
import org.ldfi.mesh.Result;
import org.ldfi.mesh.Step;
import org.ldfi.model.Request;

/** Converts one YAML tree to a valid mesh document. */
final class MeshReader {
    private final Map<String, Integer> replicasByEndpoint = new LinkedHashMap<>();
    private final Map<String, CallGraph.Caller> callersByEndpoint = new LinkedHashMap<>();
    private final CallGraph callGraph = new CallGraph(callersByEndpoint);
    private final CounterNames counterNames;
    private final YamlNode root;
    private final FormatVersion version;

    MeshReader(YamlNode root, CounterNames counterNames) {
        this.root = root;
        this.counterNames = counterNames;
        version = FormatVersion.readVersion(root);
    }

    MeshDocument readDocument() {
        root.checkKeys(
                "version",
                "network_latency_ms",
                "entry",
                "expect",
                "requests",
                "services",
                "telemetry",
                "zones",
                "service_delay_ms",
                "critical",
                "flows",
                "scopes");
        root.getValue("version");
        version.checkVersion2Keys(root, "zones", "service_delay_ms", "critical", "flows", "scopes");
        Collection<YamlNode.Entry> serviceNodes =
                root.getValue("services").asMapping().values();
        serviceNodes.forEach(this::declareEndpoints);
        List<Mesh.Service> services =
                List.copyOf(serviceNodes.stream().map(this::readService).toList());
        YamlNode flowsNode = root.findValue("flows");
        List<Mesh> flows = flowsNode == null ? List.of(readFlow(root, null, services)) : readFlows(flowsNode, services);
        ScopeReader scopeReader = new ScopeReader(
                flows.get(0).getOfferedKinds(),
                flowsNode == null
                        ? List.of()
                        : List.copyOf(flowsNode.asMapping().keySet()));
        Map<String, YamlNode.Entry> scopeNodes = root.readOrDefault("scopes", YamlNode::asMapping, Map.of());
        return new MeshDocument(
                flows, scopeNodes.values().stream().map(scopeReader::readScope).toList());
    }

    private List<Mesh> readFlows(YamlNode flowsNode, List<Mesh.Service> services) {
        StepReader.rejectKeys(root, "'flows'; move it into a flow", List.of("entry", "expect", "requests", "critical"));
        List<Mesh> flows = new ArrayList<>();
        for (YamlNode.Entry entry : flowsNode.asMapping().values()) {
            YamlNode node = entry.value();
            node.checkKeys("owner", "entry", "expect", "requests", "critical");
            flows.add(readFlow(
                    node,
                    new Mesh.Flow(StepReader.readName(entry.key()), node.readOptional("owner", MeshReader::readOwner)),
                    services));
        }
        if (flows.isEmpty()) {
            throw flowsNode.createError("'flows' must have at least one flow");
        }
        return flows;
    }

    /** {@code node} is the root if {@code flow} is null. */
    private Mesh readFlow(YamlNode node, Mesh.@Nullable Flow flow, List<Mesh.Service> services) {
        StepReader clientReader = new StepReader(replicasByEndpoint, counterNames, version);
        YamlNode entryNode = node.getValue("entry");
        Step entry = clientReader.readStep(entryNode);
        entryNode.getValue("call");
        Mesh.Telemetry telemetry =
                root.readOrDefault("telemetry", value -> readTelemetry(value, clientReader), Mesh.Telemetry.NONE);
        callGraph.checkGraph(clientReader.getCaller());
        List<String> criticalServices = node.readOptional("critical", this::readServiceNames);
        return new Mesh(
                root.readInteger("network_latency_ms", 1, MeshLimits.MAX_NUMBER, Mesh.DEFAULT_NETWORK_LATENCY_MS),
                entry,
                node.readOrDefault(
                        "expect",
                        value -> readExpectation(value, criticalServices),
                        new Expectation(Expectation.DEFAULT.results(), List.of(), null, Map.of(), criticalServices)),
                node.readOrDefault("requests", RequestsFile::readRequests, List.of(Request.EMPTY)),
                services,
                telemetry,
                version.number(),
                readNonEmptyList(root, "zones", StepReader::readDottedName),
                root.readInteger("service_delay_ms", 1, MeshLimits.MAX_NUMBER, Mesh.DEFAULT_SERVICE_DELAY_MS),
                flow);
    }

    /** Returns the items of the list {@code key}, which may be absent but not empty. */
    static List<String> readNonEmptyList(YamlNode node, String key, Function<YamlNode, String> reader) {
        YamlNode list = node.findValue(key);
        if (list != null && list.asList().isEmpty()) {
            throw list.createError("'" + key + "' must have at least one item");
        }
        return node.readList(key).stream().map(reader).toList();
    }

    static String readReference(YamlNode node, String category, Collection<String> knownNames) {
        if (!knownNames.contains(node.asString())) {
            throw node.createUnknownError(category, knownNames);
        }
        return node.asString();
    }

    private String readServiceName(YamlNode node) {
        return readReference(
                node, "service", root.getValue("services").asMapping().keySet());
    }

    private List<String> readServiceNames(YamlNode node) {
        return node.asList().stream().map(this::readServiceName).toList();
    }

    private static String readOwner(YamlNode node) {
        String owner = node.asString();
        if (owner.isBlank() || owner.length() > MeshLimits.MAX_NAME_LENGTH) {
            throw node.createError("'owner' must have 1 to " + MeshLimits.MAX_NAME_LENGTH + " characters, but is "
                    + YamlNode.quote(owner));
        }
        return owner;
    }

    private void declareEndpoints(YamlNode.Entry service) {
        String serviceName = StepReader.readName(service.key());
        service.value().checkKeys("replicas", "endpoints", "owner", "critical", "zones", "hosts");
        version.checkVersion2Keys(service.value(), "owner", "critical", "zones", "hosts");
        int replicas = readReplicas(service.value());
        for (YamlNode.Entry endpoint :
                service.value().getValue("endpoints").asMapping().values()) {
            replicasByEndpoint.put(serviceName + "." + StepReader.readName(endpoint.key()), replicas);
        }
    }

    private static int readReplicas(YamlNode service) {
        return service.readInteger("replicas", 1, MeshLimits.MAX_REPLICAS, 1);
    }

    private Mesh.Service readService(YamlNode.Entry service) {
        String serviceName = service.key().asString();
        List<Mesh.Endpoint> endpoints = new ArrayList<>();
        service.value().getValue("endpoints").asMapping().forEach((name, endpoint) -> {
            YamlNode node = endpoint.value();
            node.checkKeys("latency_ms", "steps", "rules");
            StepReader reader = new StepReader(replicasByEndpoint, counterNames, version);
            List<Step> steps = reader.readSteps(node.readList("steps"));
            int latencyMs = node.readInteger("latency_ms", 0, MeshLimits.MAX_NUMBER, Mesh.Endpoint.DEFAULT_LATENCY_MS);
            endpoints.add(new Mesh.Endpoint(name, latencyMs, steps, StepReader.readRules(node, steps)));
            callersByEndpoint.put(serviceName + "." + name, reader.getCaller());
        });
        YamlNode node = service.value();
        return new Mesh.Service(
                serviceName,
                readReplicas(node),
                endpoints,
                node.readOptional("owner", MeshReader::readOwner),
                node.readOrDefault("critical", YamlNode::asBoolean, false),
                readNonEmptyList(node, "zones", StepReader::readDottedName),
                readNonEmptyList(node, "hosts", StepReader::readDottedName));
    }

    private Mesh.Telemetry readTelemetry(YamlNode node, StepReader reader) {
        node.checkKeys("exports", "report");
        List<Mesh.Export> exports = new ArrayList<>();
        for (YamlNode export : node.readList("exports")) {
            export.checkKeys("services", "step");
            List<String> services = readServiceNames(export.getValue("services"));
            exports.add(new Mesh.Export(services, reader.readStep(export.getValue("step"))));
        }
        return new Mesh.Telemetry(exports, node.readOptional("report", reader::readStep));
    }

    private Expectation readExpectation(YamlNode node, @Nullable List<String> criticalServices) {
        node.checkKeys("results", "counters", "max_latency_ms", "max_attempts");
        version.checkVersion2Keys(node, "max_latency_ms", "max_attempts");
        Set<Result> results = node.readOrDefault("results", StepReader::readResults, Expectation.DEFAULT.results());
        List<Expectation.CounterBound> bounds = new ArrayList<>();
        Map<String, YamlNode.Entry> counters = node.readOrDefault("counters", YamlNode::asMapping, Map.of());
        for (YamlNode.Entry counter : counters.values()) {
            YamlNode bound = counter.value();
            bound.checkKeys("min", "max");
            int min = bound.readInteger("min", 0, MeshLimits.MAX_NUMBER, 0);
            Integer max = bound.readOptional("max", value -> value.asInteger(min, MeshLimits.MAX_NUMBER));
            bounds.add(new Expectation.CounterBound(counterNames.readTestedName(counter.key()), min, max));
        }
        Map<String, Integer> maxAttempts = new LinkedHashMap<>();
        Map<String, YamlNode.Entry> attemptNodes = node.readOrDefault("max_attempts", YamlNode::asMapping, Map.of());
        attemptNodes
                .values()
                .forEach(entry -> maxAttempts.put(readServiceName(entry.key()), StepReader.readNumber(entry.value())));
        return new Expectation(
                results,
                bounds,
                node.readOptional("max_latency_ms", StepReader::readNumber),
                maxAttempts,
                criticalServices);
    }
}
