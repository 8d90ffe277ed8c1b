package org.ldfi.solver.guarded;

import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.Child;
import org.ldfi.lineage.graph.Counter;
import org.ldfi.lineage.graph.Keys;
import org.ldfi.lineage.graph.Rule;
import org.ldfi.lineage.graph.Site;
import org.ldfi.solver.guarded.bounds.Bound;
import org.ldfi.solver.guarded.bounds.BoundEvaluator;
import org.ldfi.solver.guarded.bounds.Costs;

/** The cheapest routes to the hypotheses, counter additions and retries of a graph, found top-down from its bounds. */
final class RouteMap {
    /** A route to a hypothesis. */
    record Proposal(long hypothesisKey, Route route) {}

    private record Entry(Rule rule, long context, Route route, Costs costs) {}

    private record ChildKey(Child child, long context) {}

    /** The ways in which a rule comes to start one child. */
    private record Start(long context, Bound cheapest, Costs costs) {}

    private final Workspace workspace;
    private final int size;
    private final BiPredicate<Rule, Long> isProposed;
    private final PriorityQueue<Entry> entries =
            new PriorityQueue<>(Comparator.comparingInt(entry -> entry.route().cost));
    private final List<Proposal> proposals = new ArrayList<>();
    private final Map<Counter, List<Route>> additionRoutes = new HashMap<>();
    private final Map<Rule, Route> retryRoutes = new HashMap<>();

    /** Maps what {@code size} faults may reach, with a proposal for each accepted rule and hypothesis key. */
    RouteMap(Workspace workspace, int size, BiPredicate<Rule, Long> isProposed) {
        this.workspace = workspace;
        this.size = size;
        this.isProposed = isProposed;
        workspace.scenario.replaceInjected(IntList.of());
        workspace.selectClasses(workspace.getAllClasses());
        Long2ObjectMap<Site> firstSites = new Long2ObjectOpenHashMap<>();
        entries.add(new Entry(workspace.graph.getRoot(), 0, Route.createRoot(workspace.sites.getRoot()), Costs.FREE));
        while (!entries.isEmpty()) {
            Entry entry = entries.poll();
            Rule rule = entry.rule();
            Site firstSite = firstSites.putIfAbsent(
                    rule.contextual ? Keys.combine(rule.key, entry.context()) : rule.key,
                    entry.route().site);
            if (firstSite == null) {
                inspectRule(entry);
            } else if (firstSite != entry.route().site) {
                retryRoutes.putIfAbsent(rule, entry.route());
            }
        }
        proposals.sort(Comparator.comparingInt(proposal -> proposal.route().cost));
        additionRoutes.values().forEach(routes -> routes.sort(Comparator.comparingLong(route -> route.timeMs)));
    }

    /** Returns the proposals, cheapest first. */
    List<Proposal> getProposals() {
        return proposals;
    }

    /** Returns routes to additions to {@code counter}, earliest first. */
    List<Route> getAdditionRoutes(Counter counter) {
        return additionRoutes.getOrDefault(counter, List.of());
    }

    /** Returns a route to a second run of the handler {@code rule}, or null. */
    @Nullable
    Route findRetryRoute(Rule rule) {
        return retryRoutes.get(rule);
    }

    private static Bound findCheapest(Bound[] bounds) {
        Bound cheapest = bounds[0];
        for (Bound bound : bounds) {
            cheapest = Route.getCost(bound) < Route.getCost(cheapest) ? bound : cheapest;
        }
        return cheapest;
    }

    private void addEntries(Child child, Start start, Route route) {
        if (child instanceof Child.Internal internal) {
            entries.add(new Entry(internal.rule, start.context(), route, start.costs()));
        } else if (child instanceof Child.Rpc rpc) {
            Site site = workspace.sites.getChild(route.site, rpc.nameId);
            Route arrival = route.enter(site, rpc.kind.latencyMs(), route.caller);
            Route inside = arrival.enter(site, 0, new Route.HandlerRoute(rpc.handler.rule, arrival));
            entries.add(new Entry(rpc.handler.rule, rpc.getHandlerContext(start.context()), inside, start.costs()));
        } else if (child instanceof Child.Deadline deadline) {
            addEntries(deadline.operand, start, route);
        } else if (child instanceof Child.CounterAdd add) {
            additionRoutes
                    .computeIfAbsent(add.counter, counter -> new ArrayList<>())
                    .add(route);
        }
    }

    private void inspectRule(Entry entry) {
        Map<ChildKey, Start> starts = new LinkedHashMap<>();
        workspace.evaluator.inspectRule(
                entry.rule(), entry.route().site, entry.context(), size, new BoundEvaluator.Listener() {
                    @Override
                    public void onChild(Child child, long context, Bound[] prefix) {
                        Start start = new Start(
                                context, findCheapest(prefix), entry.costs().combine(prefix, size));
                        starts.merge(
                                new ChildKey(child, entry.rule().contextual ? context : 0),
                                start,
                                RouteMap.this::mergeStarts);
                    }

                    @Override
                    public void onHypothesis(long key, Bound[] bounds) {
                        if (isProposed.test(entry.rule(), key)
                                && entry.costs().combine(bounds, size).isPossible()) {
                            proposals.add(new Proposal(
                                    key, entry.route().extend(findCheapest(bounds), test -> true)));
                        }
                    }
                });
        starts.forEach((key, start) -> {
            if (start.costs().isPossible()) {
                Route route = entry.route()
                        .extend(
                                start.cheapest(),
                                test -> start.cheapest().getCost() > 0
                                        || entry.rule().children.contains(test));
                addEntries(
                        key.child(),
                        start,
                        route.enter(route.site, key.child().spec.offsetMs(), route.caller));
            }
        });
    }

    private Start mergeStarts(Start first, Start second) {
        Bound cheapest = findCheapest(new Bound[] {first.cheapest(), second.cheapest()});
        return new Start(first.context(), cheapest, first.costs().union(second.costs(), size));
    }
}
