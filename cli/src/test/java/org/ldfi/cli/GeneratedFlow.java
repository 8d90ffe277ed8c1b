package org.ldfi.cli;

import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A random flow {@code main}, with a given fault for odd seeds.
 *
 * @param alone a mesh with only that flow
 * @param divided the same mesh with a second flow, which passes
 */
record GeneratedFlow(String alone, String divided) {
    private static final int SERVICE_COUNT = 4;
    private static final String ENTRY =
            "  %s: {entry: {call: %s.get, attempts: 3, retry_on: [timeout, unavailable], timeout_ms: 50000}}\n";

    static GeneratedFlow generateFlow(long seed) {
        Random random = new Random(seed * 7919);
        StringBuilder services = new StringBuilder("services:\n  idle: {replicas: 3, endpoints: {get: {}}}\n");
        for (int index = 0; index < SERVICE_COUNT; index++) {
            int firstCallee = index + 1;
            String steps = IntStream.range(firstCallee, SERVICE_COUNT)
                    .filter(callee -> callee == firstCallee || random.nextInt(3) == 0)
                    // The last service has too few attempts, so that the flow has a finding.
                    .mapToObj(callee -> "{call: s%d.get, attempts: %d, retry_on: [unavailable]}"
                            .formatted(callee, callee == SERVICE_COUNT - 1 ? 2 : 2 + random.nextInt(2)))
                    .collect(Collectors.joining(", "));
            services.append("  s%d: {replicas: 3, endpoints: {get: {steps: [%s]}}}\n".formatted(index, steps));
        }
        String header = "version: 2\nzones: [a, b, c]\nscopes:\n  night: {fault_kinds: [crash], "
                + (seed % 2 == 1 ? "max_faults: 1, given: 'zone-outage:a'" : "max_faults: 2") + "}\nflows:\n"
                + ENTRY.formatted("main", "s0");
        return new GeneratedFlow(header + services, header + ENTRY.formatted("passing", "idle") + services);
    }
}
