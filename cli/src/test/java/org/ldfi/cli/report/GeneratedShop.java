package org.ldfi.cli.report;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Fault;

/** A random mesh of three layers with retries, conditions, bounds and equal step names, and its mutations. */
final class GeneratedShop {
    static final List<String> ITEMS = List.of("film", "gift", "book");
    static final List<String> FLOWS = List.of("buy", "rent");

    private static final List<List<String>> LAYERS = List.of(
            List.of("shop.buy", "shop.rent"),
            List.of("orders.create", "orders.renew", "gifts.create"),
            List.of("bank.pay", "wallet.pay", "db.get"));
    private static final List<String> STEP_NAMES = List.of("charge", "load", "store");

    /** @param item the only value of that attribute for which the step runs; null for all */
    private record Call(
            String name,
            String callee,
            int attemptCount,
            boolean isOptional,
            @Nullable String item) {}

    private final Random random;
    private final Map<String, List<Call>> callsByEndpoint = new LinkedHashMap<>();
    private final Map<String, Integer> replicaCountsByService = new LinkedHashMap<>();
    private final Map<String, List<String>> feesByEndpoint = new LinkedHashMap<>();
    private final int flowCount;
    private final boolean hasTwoScopes;
    private int maxChargeCount = 100;
    private int maxAttemptCount = 100;

    GeneratedShop(Random random) {
        this.random = random;
        flowCount = 1 + random.nextInt(2);
        hasTwoScopes = random.nextBoolean();
        for (int layer = 0; layer < LAYERS.size(); layer++) {
            for (String endpoint : LAYERS.get(layer)) {
                replicaCountsByService.put(getService(endpoint), 1 + random.nextInt(3));
                feesByEndpoint.put(endpoint, new ArrayList<>());
                List<Call> calls = new ArrayList<>();
                for (int index = layer == 2 ? 0 : 1 + random.nextInt(2); index > 0; index--) {
                    calls.add(drawCall(STEP_NAMES.get(index - 1), layer + 1));
                }
                callsByEndpoint.put(endpoint, calls);
            }
        }
    }

    private Call drawCall(String name, int calleeLayer) {
        return new Call(
                name,
                choose(LAYERS.get(calleeLayer)),
                1 + random.nextInt(3),
                random.nextInt(3) == 0,
                random.nextInt(3) == 0 ? choose(ITEMS) : null);
    }

    private <T> T choose(List<T> values) {
        return values.get(random.nextInt(values.size()));
    }

    private static String getService(String endpoint) {
        return endpoint.substring(0, endpoint.indexOf('.'));
    }

    List<String> listFlows() {
        return FLOWS.subList(0, flowCount);
    }

    boolean hasTwoScopes() {
        return hasTwoScopes;
    }

    /** Sets the bounds to the largest counts of a run without faults. */
    void narrowBounds() {
        maxChargeCount = countMaxCalls("bank.pay", "wallet.pay");
        maxAttemptCount = Math.max(1, countMaxCalls("db.get"));
    }

    private int countMaxCalls(String... endpoints) {
        return listFlows().stream()
                .flatMapToInt(
                        flow -> ITEMS.stream().mapToInt(item -> countCalls("shop." + flow, item, List.of(endpoints))))
                .max()
                .orElseThrow();
    }

    private int countCalls(String endpoint, String item, List<String> counted) {
        return (counted.contains(endpoint) ? 1 : 0)
                + getCalls(endpoint).stream()
                        .filter(call -> call.item() == null || call.item().equals(item))
                        .mapToInt(call -> countCalls(call.callee(), item, counted))
                        .sum();
    }

    private List<Call> getCalls(String endpoint) {
        return Objects.requireNonNull(callsByEndpoint.get(endpoint));
    }

    /** Changes a retry, a fallback, a condition, a replica count, or the charges of a repeated payment. */
    void mutate() {
        List<Call> calls = getCalls(choose(LAYERS.get(random.nextInt(2))));
        int index = random.nextInt(calls.size());
        Call old = calls.get(index);
        switch (random.nextInt(6)) {
            case 0 ->
                calls.set(
                        index,
                        new Call(old.name(), old.callee(), 1 + old.attemptCount() % 3, old.isOptional(), old.item()));
            case 1 ->
                calls.set(index, new Call(old.name(), old.callee(), old.attemptCount(), !old.isOptional(), old.item()));
            case 2 ->
                calls.set(
                        index, new Call(old.name(), old.callee(), old.attemptCount(), old.isOptional(), choose(ITEMS)));
            case 3 -> replicaCountsByService.compute(getService(old.callee()), (service, count) -> 1 + count % 3);
            default -> {
                String fee = "{increment: charges, when: {counter: charges, at_least: " + (maxChargeCount + 1) + "}}";
                Objects.requireNonNull(feesByEndpoint.get(choose(List.of("bank.pay", "wallet.pay"))))
                        .add(
                                random.nextBoolean()
                                        ? fee
                                        : "{when: {attribute: item, in: [" + choose(ITEMS) + "]}, parallel: [" + fee
                                                + "]}");
            }
        }
    }

    /** Returns what the documentation says that a pin compares of {@code fault}: its kind, and its service or call. */
    String describeFault(String flow, Fault fault) {
        if (!fault.kind().isOnAttempt()) {
            return fault.getId().replaceAll("\\.\\d+$", "");
        }
        String[] names = fault.getLocation().replaceAll("@\\d+", "").split("/", -1);
        String endpoint = "shop." + flow;
        String call = "entry";
        for (String name : List.of(names).subList(1, names.length)) {
            call = endpoint + " " + name;
            endpoint = getCalls(endpoint).stream()
                    .filter(step -> step.name().equals(name))
                    .findFirst()
                    .orElseThrow()
                    .callee();
        }
        return fault.kind() + " " + call;
    }

    String formatMesh() {
        StringBuilder text = new StringBuilder("version: 2\nflows:\n");
        for (String flow : listFlows()) {
            text.append("  %s:\n    entry: {call: shop.%1$s, timeout_ms: 9000}\n".formatted(flow))
                    .append("    expect: {counters: {charges: {max: %d}}, max_attempts: {db: %d}}\n"
                            .formatted(maxChargeCount, maxAttemptCount));
        }
        text.append("scopes:\n  messages: {fault_kinds: [crash, drop-response], max_faults: 2}\n")
                .append(hasTwoScopes ? "  outages: {fault_kinds: [outage], max_faults: 1}\n" : "")
                .append("services:\n");
        replicaCountsByService.forEach((service, replicaCount) -> {
            text.append("  %s:\n    replicas: %d\n    endpoints:\n".formatted(service, replicaCount));
            callsByEndpoint.keySet().stream()
                    .filter(endpoint -> getService(endpoint).equals(service))
                    .forEach(endpoint -> text.append("      %s: {steps: %s}\n"
                            .formatted(endpoint.substring(service.length() + 1), formatSteps(endpoint))));
        });
        return text.toString();
    }

    private List<String> formatSteps(String endpoint) {
        List<String> steps = getCalls(endpoint).stream()
                .map(call -> "{name: %s, call: %s, attempts: %d, timeout_ms: %d%s%s}"
                        .formatted(
                                call.name(),
                                call.callee(),
                                call.attemptCount(),
                                LAYERS.get(0).contains(endpoint) ? 500 : 50,
                                call.isOptional() ? ", map: {error: ok, timeout: ok, unavailable: ok}" : "",
                                call.item() == null ? "" : ", when: {attribute: item, in: [" + call.item() + "]}"))
                .collect(Collectors.toCollection(ArrayList::new));
        if (endpoint.endsWith(".pay")) {
            steps.add("{increment: charges}");
        }
        steps.addAll(Objects.requireNonNull(feesByEndpoint.get(endpoint)));
        return steps;
    }
}
