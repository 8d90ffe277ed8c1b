package org.ldfi.lineage.graph;

import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.ldfi.lineage.SpanNames;
import org.ldfi.model.SpanKind;

/** The <em>routes</em> of one graph: the {@code instance}, destination, latency and {@code input} of each attempt of each handler. */
final class RouteTable {
    private final long graphKey;
    private final SharedRules sharedRules;

    RouteTable(long graphKey, SharedRules sharedRules) {
        this.sharedRules = sharedRules;
        this.graphKey = graphKey;
    }

    /** Returns a key of the service, the endpoint and the payload of {@code attempt}. */
    static long computeCalleeKey(ChildSpec attempt) {
        SpanKind.Rpc rpc = (SpanKind.Rpc) attempt.kind();
        long key = Keys.combine(
                Keys.hashText(SpanNames.getServiceName(rpc.instance())),
                Keys.hashText(
                        Objects.requireNonNullElseGet(rpc.endpoint(), () -> SpanNames.getCallName(attempt.name()))));
        return Keys.combine(key, Keys.hashText(rpc.payload()));
    }

    /** Returns {@code action} with the key of each attempt's callee in place of its route. */
    static Action removeRoutes(Action action) {
        return replaceAttempts(action, attempt -> {
            SpanKind.Rpc rpc = (SpanKind.Rpc) attempt.kind();
            return new SpanKind.Rpc(Long.toHexString(computeCalleeKey(attempt)), rpc.timeoutMs(), 0, null);
        });
    }

    /** Adds the routes that {@code state} has shown, and returns whether they agree with the earlier ones. */
    boolean addRoutes(State state) {
        return streamAttempts(state.action).allMatch(attempt -> {
            SpanKind.Rpc rpc = (SpanKind.Rpc) attempt.kind();
            FactSource source = FactSource.ofState(
                    state, List.of(state.rule.getService(), SpanNames.getServiceName(rpc.instance())));
            return sharedRules.addRoute(
                    computeRouteKey(state.rule, attempt),
                    new SharedRules.Route(rpc.instance(), rpc.destination(), rpc.latencyMs(), rpc.input(), source));
        });
    }

    /** Returns the services that {@code action} calls. */
    static Stream<String> streamCallees(Action action) {
        return streamAttempts(action)
                .map(attempt -> SpanNames.getServiceName(((SpanKind.Rpc) attempt.kind()).instance()));
    }

    /** Returns a key of the routes that {@code rule} needs for {@code action} and no run has shown, or 0 if there are none. */
    long hashMissingRoutes(Rule rule, Action action) {
        return streamAttempts(action)
                .mapToLong(attempt -> computeRouteKey(rule, attempt))
                .filter(key -> sharedRules.findRoute(key) == null)
                .sum();
    }

    /** Returns {@code action} with the routes of {@code rule}, none of which may be missing. */
    Action applyRoutes(Rule rule, Action action) {
        return replaceAttempts(action, attempt -> {
            SpanKind.Rpc rpc = (SpanKind.Rpc) attempt.kind();
            SharedRules.Route route = Objects.requireNonNull(sharedRules.findRoute(computeRouteKey(rule, attempt)));
            return new SpanKind.Rpc(
                    route.instance(),
                    rpc.timeoutMs(),
                    route.latencyMs(),
                    route.input(),
                    rpc.endpoint(),
                    route.destination(),
                    rpc.payload());
        });
    }

    private long computeRouteKey(Rule rule, ChildSpec attempt) {
        return Keys.combine(
                Keys.combine(graphKey, rule.getHandler().key),
                Keys.combine(Keys.hashText(attempt.name()), computeCalleeKey(attempt)));
    }

    private static Stream<ChildSpec> streamAttempts(Action action) {
        return action instanceof Action.Stage stage ? streamAttempts(stage.children()) : Stream.empty();
    }

    private static Stream<ChildSpec> streamAttempts(List<ChildSpec> specs) {
        return specs.stream()
                .flatMap(spec ->
                        spec.kind() instanceof SpanKind.Rpc ? Stream.of(spec) : streamAttempts(spec.operands()));
    }

    private static Action replaceAttempts(Action action, Function<ChildSpec, SpanKind> replacer) {
        return action instanceof Action.Stage stage
                ? new Action.Stage(stage.number(), replaceAttempts(stage.children(), replacer), stage.timing())
                : action;
    }

    private static List<ChildSpec> replaceAttempts(List<ChildSpec> specs, Function<ChildSpec, SpanKind> replacer) {
        return specs.stream()
                .map(spec -> new ChildSpec(
                        spec.name(),
                        spec.offsetMs(),
                        spec.group(),
                        spec.kind() instanceof SpanKind.Rpc ? replacer.apply(spec) : spec.kind(),
                        replaceAttempts(spec.operands(), replacer)))
                .toList();
    }
}
