package org.ldfi.report.dependency;

import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.ldfi.report.trace.TargetModel;

/**
 * The services of one flow, with the effect of losing each.
 *
 * @param flow null unless the mesh has named flows
 * @param limitation what the rows lack and why; empty if every single fault ran on every request
 * @param services the worst loss first
 */
public record FlowDependencies(
        @Nullable String flow, @Nullable String owner, int requestCount, String limitation, List<Dependency> services) {
    /** What the loss of a service does to a request, from the worst to the best. */
    public enum Loss {
        FAILS,
        DEGRADES,
        NOT_TESTED,
        /** The request does not fail, and the target does not report whether it is degraded. */
        PASSES,
        SPARES
    }

    /**
     * @param critical whether the mesh lets the flow fail without it
     * @param loss the worst over the requests and the service-wide faults
     * @param lossFaults the faults that have this effect, if it is {@code FAILS} or {@code DEGRADES}
     * @param affectedRequestCount the requests on which they have it
     * @param amplification null unless it was measured
     */
    public record Dependency(
            String service,
            @Nullable String owner,
            boolean critical,
            Loss loss,
            List<String> lossFaults,
            int affectedRequestCount,
            @Nullable Amplification amplification) {}

    /**
     * The attempts that one request sends to a service.
     *
     * @param fault null if no fault adds an attempt
     */
    public record Amplification(
            int faultFreeAttemptCount,
            int attemptCount,
            @Nullable String fault) {
        /** By the factor, then by the count. A service that only faults lead to counts as called once. */
        public static final Comparator<Amplification> ORDER = Comparator.<Amplification>comparingDouble(
                        value -> (double) value.attemptCount / Math.max(1, value.faultFreeAttemptCount))
                .thenComparing(value -> value.fault != null)
                .thenComparingInt(Amplification::attemptCount);
    }

    public static FlowDependencies of(
            TargetModel model, int requestCount, String limitation, List<Dependency> services) {
        Comparator<Dependency> order = Comparator.comparing(Dependency::loss)
                .thenComparing(Dependency::amplification, Comparator.nullsLast(Amplification.ORDER.reversed()))
                .thenComparing(Dependency::service);
        return new FlowDependencies(
                model.flow(),
                model.flowOwner(),
                requestCount,
                limitation,
                services.stream().sorted(order).toList());
    }
}
