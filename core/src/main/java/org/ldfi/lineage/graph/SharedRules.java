package org.ldfi.lineage.graph;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.proto.ReusableLineage;
import org.ldfi.model.Destination;
import org.ldfi.model.RulePromises;

/**
 * The alternatives and routes of all graphs, and those reused from a baseline. Each is keyed by only what it depends on
 * under the target's {@link RulePromises}.
 */
final class SharedRules {
    /**
     * @param sourceKey the {@link State#sharedKey} of its predecessor, or 0 with the rule's shared key as {@code guard}
     * @param sharedActionKey the key of {@code action}, without its routes if they are separate facts
     */
    record Alternative(long sourceKey, long guard, Action action, long sharedActionKey, FactSource source) {}

    record Route(
            String instance,
            Destination destination,
            long latencyMs,
            @Nullable String input,
            FactSource source) {}

    final RulePromises promises;
    final Map<String, String> serviceDigests;

    private final Long2ObjectMap<Alternative> alternativesByKey = new Long2ObjectLinkedOpenHashMap<>();
    private final Long2ObjectMap<LongList> guardsBySourceKey = new Long2ObjectOpenHashMap<>();
    private final Long2ObjectMap<Route> routesByKey = new Long2ObjectLinkedOpenHashMap<>();
    private boolean hasReusedFacts;

    SharedRules(RulePromises promises, Map<String, String> serviceDigests) {
        this.promises = promises;
        this.serviceDigests = serviceDigests;
    }

    /** Returns whether another rule or a later campaign can use an alternative. */
    boolean isActive() {
        return !promises.equals(RulePromises.NONE) || !serviceDigests.isEmpty();
    }

    /** Returns the promises that a contradiction between two facts calls into question. */
    String describePromises() {
        return "the target promises "
                + String.join(
                        " and ",
                        Stream.concat(
                                        promises.listNames().stream(),
                                        Stream.ofNullable(
                                                hasReusedFacts
                                                        ? "that a service with the baseline's digest is unchanged"
                                                        : null))
                                .toList());
    }

    /** Returns whether {@code alternative} agrees with the earlier one. */
    boolean addAlternative(Alternative alternative) {
        long sourceKey = alternative.sourceKey();
        Alternative earlier =
                alternativesByKey.putIfAbsent(Keys.getStateKey(sourceKey, alternative.guard()), alternative);
        if (earlier == null && sourceKey != 0) {
            guardsBySourceKey
                    .computeIfAbsent(sourceKey, absent -> new LongArrayList(2))
                    .add(alternative.guard());
        }
        return earlier == null || earlier.sharedActionKey() == alternative.sharedActionKey();
    }

    @Nullable
    Alternative findAlternative(long sourceKey, long guard) {
        return alternativesByKey.get(Keys.getStateKey(sourceKey, guard));
    }

    /** Returns the known guards of the states with this shared key, oldest first. */
    LongList getGuards(long sourceKey) {
        return guardsBySourceKey.getOrDefault(sourceKey, LongList.of());
    }

    /** Returns whether {@code route} agrees with the earlier one. */
    boolean addRoute(long key, Route route) {
        Route earlier = routesByKey.putIfAbsent(key, route);
        return earlier == null
                || (earlier.instance().equals(route.instance())
                        && earlier.destination().equals(route.destination())
                        && earlier.latencyMs() == route.latencyMs()
                        && Objects.equals(earlier.input(), route.input()));
    }

    @Nullable
    Route findRoute(long key) {
        return routesByKey.get(key);
    }

    void importFacts(ReusableLineage reused) {
        hasReusedFacts = reused.getAlternativesCount() > 0;
        Long2ObjectMap<Action> actions = new Long2ObjectOpenHashMap<>();
        reused.getActionsList().forEach(action -> actions.put(action.getKey(), ActionCodec.decodeAction(action)));
        for (ReusableLineage.Alternative message : reused.getAlternativesList()) {
            addAlternative(new Alternative(
                    message.getSourceKey(),
                    message.getGuard(),
                    actions.get(message.getActionKey()),
                    message.getSharedActionKey(),
                    decodeSource(message.getSource())));
        }
        for (ReusableLineage.Route message : reused.getRoutesList()) {
            addRoute(
                    message.getKey(),
                    new Route(
                            message.getInstance(),
                            ActionCodec.decodeDestination(message.getDestination()),
                            message.getLatencyMs(),
                            message.hasInput() ? message.getInput() : null,
                            decodeSource(message.getSource())));
        }
    }

    /** {@code guessFinder} returns the {@code guess_index} of a fact in the later campaign. */
    ReusableLineage.Builder exportFacts(ToIntFunction<FactSource> guessFinder) {
        ReusableLineage.Builder lineage = ReusableLineage.newBuilder()
                .addAllRulePromises(promises.listNames())
                .putAllServiceDigests(serviceDigests);
        LongSet actionKeys = new LongOpenHashSet();
        for (Alternative alternative : alternativesByKey.values()) {
            // The key of the action with its routes does not cover the endpoints and payloads that are to be routed
            // anew.
            long actionKey = Keys.combine(ActionKeys.computeKey(alternative.action()), alternative.sharedActionKey());
            if (actionKeys.add(actionKey)) {
                lineage.addActions(ActionCodec.encodeAction(alternative.action()).toBuilder()
                        .setKey(actionKey));
            }
            lineage.addAlternatives(ReusableLineage.Alternative.newBuilder()
                    .setSourceKey(alternative.sourceKey())
                    .setGuard(alternative.guard())
                    .setActionKey(actionKey)
                    .setSharedActionKey(alternative.sharedActionKey())
                    .setSource(encodeSource(alternative.source(), guessFinder)));
        }
        routesByKey.forEach((key, route) -> {
            ReusableLineage.Route.Builder message = ReusableLineage.Route.newBuilder()
                    .setKey(key)
                    .setInstance(route.instance())
                    .setLatencyMs(route.latencyMs())
                    .setSource(encodeSource(route.source(), guessFinder));
            Optional.ofNullable(route.input()).ifPresent(message::setInput);
            ActionCodec.encodeDestination(route.destination()).ifPresent(message::setDestination);
            lineage.addRoutes(message);
        });
        return lineage;
    }

    private static ReusableLineage.Source encodeSource(FactSource source, ToIntFunction<FactSource> guessFinder) {
        return ReusableLineage.Source.newBuilder()
                .addAllServices(source.services())
                .setGuessIndex(guessFinder.applyAsInt(source))
                .build();
    }

    private static FactSource decodeSource(ReusableLineage.Source message) {
        return new FactSource(List.copyOf(message.getServicesList()), FactSource.REUSED, message.getGuessIndex());
    }
}
