package org.ldfi.mesh.generator;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.ldfi.mesh.Action;
import org.ldfi.mesh.CampaignScope;
import org.ldfi.mesh.Expectation;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.MeshDocument;
import org.ldfi.mesh.Result;
import org.ldfi.mesh.Step;
import org.ldfi.model.InputException;
import org.ldfi.model.Request;

/**
 * Generates a mesh of version 2 whose flows share layers of services in three zones. A critical service requires the critical
 * services that it calls; every other call is optional.
 */
public final class CompanyGenerator {
    private static final String GATEWAY = "gateway";
    private static final List<String> ZONES = List.of("a", "b", "c");
    private static final int LAYER_COUNT = 4;
    private static final int SERVICES_PER_OWNER = 10;
    private static final int CRITICAL_PERCENT = 10;
    private static final int MAX_FLOW_COUNT = 100;
    private static final int BUSY_FLOW_COUNT = 10;
    private static final int LARGEST_FLOW_FACTOR = 4;
    private static final int FLAG_COUNT = 9;
    private static final int TOLERATED_FAULT_COUNT = 3;
    private static final int TIMEOUT_SLACK_MS = 10;
    /** An attempt has two points on its path, and shares its instance's with other attempts. */
    private static final double POINTS_PER_CALL = 2.15;

    /**
     * An endpoint, as its callers need to know it.
     *
     * @param callCount the calls in its tree, with the one to it
     * @param usualMs its duration without faults, with the network's latency
     * @param timeoutMs a timeout that it meets under {@link #TOLERATED_FAULT_COUNT} faults
     * @param maxDegradedMs its longest duration if only optional calls fail
     */
    private record Callee(
            String service,
            String endpoint,
            boolean isCritical,
            int callCount,
            int usualMs,
            int timeoutMs,
            int maxDegradedMs) {}

    private record Handler(Callee callee, Mesh.Endpoint endpoint) {}

    private final RandomSource random;
    private final RealisticMeshOptions options;
    private final List<Mesh.Service> services = new ArrayList<>();
    private final List<List<Callee>> layers = new ArrayList<>();
    private final Set<Callee> calledCallees = new HashSet<>();
    private int remainingDefectCount;

    private CompanyGenerator(long seed, RealisticMeshOptions options) {
        this.random = new RandomSource(seed);
        this.options = options;
        this.remainingDefectCount = options.defectCount();
    }

    /** Uses the counts of services, points, requests and defects of {@code options}. */
    public static MeshDocument generateDocument(long seed, int flowCount, RealisticMeshOptions options) {
        int maxFlowCount = Math.min(MAX_FLOW_COUNT, options.requestCount());
        if (flowCount < 1 || flowCount > maxFlowCount) {
            throw new InputException("the flow count must be from 1 to " + maxFlowCount + ", but is " + flowCount);
        }
        return new CompanyGenerator(seed, options).createDocument(flowCount);
    }

    private MeshDocument createDocument(int flowCount) {
        int layerServiceCount = options.serviceCount() - 1;
        for (int layer = 0; layer < LAYER_COUNT; layer++) {
            addLayer(layerServiceCount * (layer + 1) / LAYER_COUNT - services.size());
        }
        List<Handler> entries =
                IntStream.range(0, flowCount).mapToObj(this::createEntry).toList();
        services.add(
                0,
                createService(
                        GATEWAY, true, entries.stream().map(Handler::endpoint).toList()));

        // The requests of flow i are in proportion to 1 / (i + 1).
        double weightSum = IntStream.rangeClosed(1, flowCount)
                .mapToDouble(rank -> 1.0 / rank)
                .sum();
        int[] requestCounts = IntStream.rangeClosed(1, flowCount)
                .map(rank -> 1 + (int) ((options.requestCount() - flowCount) / weightSum / rank))
                .toArray();
        requestCounts[0] += options.requestCount() - IntStream.of(requestCounts).sum();

        List<Mesh> flows = new ArrayList<>();
        for (int index = 0; index < flowCount; index++) {
            Callee entry = entries.get(index).callee();
            flows.add(new Mesh(
                    Mesh.DEFAULT_NETWORK_LATENCY_MS,
                    createRequiredCall(entry).build(),
                    Expectation.DEFAULT,
                    drawRequests(requestCounts[index]),
                    services,
                    Mesh.Telemetry.NONE,
                    Mesh.LATEST_VERSION,
                    ZONES,
                    Mesh.DEFAULT_SERVICE_DELAY_MS,
                    new Mesh.Flow(entry.endpoint(), drawOwner())));
        }
        return new MeshDocument(
                flows,
                createScopes(entries.stream()
                        .limit(BUSY_FLOW_COUNT)
                        .map(entry -> entry.callee().endpoint())
                        .toList()));
    }

    private static List<CampaignScope> createScopes(List<String> busyFlows) {
        List<String> instanceKinds = List.of("crash", "drop-request", "drop-response");
        List<String> pairKinds = Stream.concat(
                        instanceKinds.stream(),
                        Stream.of(
                                "outage",
                                "partition",
                                "hang",
                                "error",
                                "zone-outage",
                                "service-error",
                                "service-delay"))
                .toList();
        return List.of(
                new CampaignScope("pairs", 2, null, pairKinds, List.of(), List.of(), null, List.of()),
                new CampaignScope(
                        "zone-loss", 1, null, instanceKinds, List.of(), List.of(), "zone-outage:*", List.of()),
                new CampaignScope(
                        "instances",
                        TOLERATED_FAULT_COUNT,
                        null,
                        instanceKinds,
                        List.of(),
                        List.of(),
                        null,
                        busyFlows));
    }

    /** The first services of a layer are critical, and get the most calls. */
    private void addLayer(int serviceCount) {
        List<Callee> layer = new ArrayList<>();
        for (int index = 0; index < serviceCount; index++) {
            boolean isCritical = index * 100 < serviceCount * CRITICAL_PERCENT;
            List<Callee> callees = layers.isEmpty()
                    ? List.of()
                    : Stream.generate(() -> drawCallee(layers.get(layers.size() - 1)))
                            .limit(random.drawInteger(2, 5))
                            .distinct()
                            .toList();
            Handler handler = createHandler(
                    (layers.isEmpty() ? "store" : "service") + services.size(), "get", isCritical, callees, List.of());
            services.add(createService(handler.callee().service(), isCritical, List.of(handler.endpoint())));
            layer.add(handler.callee());
        }
        layers.add(layer);
    }

    private Callee drawCallee(List<Callee> layer) {
        Callee callee = random.drawChance(50)
                ? random.chooseSkewed(layer.subList(0, 1 + layer.size() * CRITICAL_PERCENT / 100))
                : layer.stream()
                        .filter(each -> !calledCallees.contains(each))
                        .findFirst()
                        .orElseGet(() -> random.choose(layer));
        calledCallees.add(callee);
        return callee;
    }

    private Handler createEntry(int flowIndex) {
        double sizeFactor = flowIndex == 0 ? LARGEST_FLOW_FACTOR : Math.pow(10, -random.drawInteger(0, 100) / 100.0);
        List<Callee> callees = new ArrayList<>();
        for (double callCount = 0; callCount < sizeFactor * options.pointCount() / POINTS_PER_CALL; ) {
            Callee callee = drawCallee(layers.get(LAYER_COUNT - 1));
            callees.add(callee);
            callCount += callee.callCount();
        }
        List<Callee> flaggedCallees = Stream.generate(() -> random.choose(layers.get(0)))
                .limit(FLAG_COUNT)
                .toList();
        return createHandler(GATEWAY, "flow" + flowIndex, true, callees, flaggedCallees);
    }

    /** Runs the required calls in sequence, and then the optional ones in parallel. */
    private Handler createHandler(
            String service, String endpoint, boolean isCritical, List<Callee> callees, List<Callee> flaggedCallees) {
        List<Step> steps = new ArrayList<>();
        List<Step> optionalSteps = new ArrayList<>();
        List<Callee> requiredCallees = new ArrayList<>();
        int optionalUsualMs = 0;
        List<Callee> allCallees =
                Stream.concat(flaggedCallees.stream(), callees.stream()).toList();
        for (int index = 0; index < allCallees.size(); index++) {
            Callee callee = allCallees.get(index);
            boolean isFlagged = index < flaggedCallees.size();
            boolean isRequired = isCritical && callee.isCritical() && !isFlagged;
            Call call = isRequired ? createRequiredCall(callee) : createOptionalCall(callee);
            call.step().name = callee.service() + "-" + index;
            if (isRequired) {
                requiredCallees.add(callee);
                plantDefect(call.step(), service);
            } else {
                call.step().when = isFlagged ? RequestSampler.createFlagCondition("f" + index) : null;
                optionalUsualMs = Math.max(optionalUsualMs, callee.usualMs());
            }
            (isRequired ? steps : optionalSteps).add(call.build());
        }
        if (!optionalSteps.isEmpty()) {
            steps.add(Step.of("optional", new Action.Parallel(optionalSteps, optionalSteps.size(), List.of(), false)));
        }

        int latencyMs = random.drawInteger(1, 5);
        int ownMs = latencyMs + 2 * Mesh.DEFAULT_NETWORK_LATENCY_MS;
        int usualMs = ownMs
                + optionalUsualMs
                + requiredCallees.stream().mapToInt(Callee::usualMs).sum();
        int maxDegradedMs = ownMs
                + 2 * computeOptionalTimeoutMs(optionalUsualMs)
                + requiredCallees.stream().mapToInt(Callee::maxDegradedMs).sum();
        int timeoutMs = maxDegradedMs
                + TOLERATED_FAULT_COUNT
                        * requiredCallees.stream()
                                .mapToInt(Callee::timeoutMs)
                                .max()
                                .orElse(0);
        return new Handler(
                new Callee(
                        service,
                        endpoint,
                        isCritical,
                        1 + allCallees.stream().mapToInt(Callee::callCount).sum(),
                        usualMs,
                        timeoutMs,
                        maxDegradedMs),
                new Mesh.Endpoint(endpoint, latencyMs, steps, List.of()));
    }

    /** Makes every attempt of a required call go to one instance. The gateway's calls get the defects that are left. */
    private void plantDefect(StepBuilder step, String service) {
        if (remainingDefectCount > 0 && (service.equals(GATEWAY) || random.drawChance(5))) {
            remainingDefectCount--;
            step.failover = false;
        }
    }

    private record Call(Callee callee, StepBuilder step) {
        Step build() {
            return step.build(step.createCall(callee.service(), callee.endpoint()));
        }
    }

    private static Call createRequiredCall(Callee callee) {
        StepBuilder step = new StepBuilder(null);
        step.attempts = TOLERATED_FAULT_COUNT + 1;
        step.timeoutMs = callee.timeoutMs();
        return new Call(callee, step);
    }

    private static Call createOptionalCall(Callee callee) {
        StepBuilder step = new StepBuilder(null);
        step.attempts = 2;
        step.timeoutMs = computeOptionalTimeoutMs(callee.usualMs());
        step.retryOn = Set.of(Result.UNAVAILABLE);
        step.mapFailures(Result.DEGRADED);
        return new Call(callee, step);
    }

    private static int computeOptionalTimeoutMs(int usualMs) {
        return usualMs + TIMEOUT_SLACK_MS;
    }

    private Mesh.Service createService(String name, boolean isCritical, List<Mesh.Endpoint> endpoints) {
        String owner = "team" + services.size() / SERVICES_PER_OWNER;
        return new Mesh.Service(
                name, ZONES.size() * (isCritical ? 2 : 1), endpoints, owner, isCritical, List.of(), List.of());
    }

    private String drawOwner() {
        return "team" + random.drawInteger(0, (options.serviceCount() - 1) / SERVICES_PER_OWNER);
    }

    /** The first request has every flag. */
    private List<Request> drawRequests(int requestCount) {
        int[] rolloutPercents = IntStream.range(0, FLAG_COUNT)
                .map(flag -> random.choose(10, 20, 30, 50, 80))
                .toArray();
        List<Request> requests = new ArrayList<>();
        while (requests.size() < requestCount) {
            Map<String, String> attributes = new HashMap<>();
            for (int flag = 0; flag < FLAG_COUNT; flag++) {
                if (requests.isEmpty() || random.drawChance(rolloutPercents[flag])) {
                    attributes.put("f" + flag, "on");
                }
            }
            requests.add(new Request(attributes));
        }
        return requests;
    }
}
