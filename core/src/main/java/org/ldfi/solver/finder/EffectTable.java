package org.ldfi.solver.finder;

import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.ldfi.model.FaultSet;

/** Small fault sets that made a call end abnormally without failing the request. Several in one handler may fail it. */
final class EffectTable {
    /** The effects in the handler at one call path. {@code site} is the last call of that path. */
    private record Handler(String site, Map<String, FaultSet> setsByEffect) {}

    private record Draw(Handler handler, double cost) {}

    private final Random random;
    private final Map<String, Handler> handlersByPath = new LinkedHashMap<>();
    private final Set<String> knownEffects = new HashSet<>();
    /** How often the effects of each site were combined, since it last showed a new one. */
    private final Object2IntOpenHashMap<String> countsBySite = new Object2IntOpenHashMap<>();

    EffectTable(Random random) {
        this.random = random;
    }

    boolean isEmpty() {
        return handlersByPath.isEmpty();
    }

    /** Keeps the smallest set for each effect. A new one replaces one of the same size, so the combinations keep varying. */
    void addEffect(String callPath, String result, FaultSet faults) {
        int callIndex = callPath.lastIndexOf('/') + 1;
        String site = callPath.substring(callPath.lastIndexOf('/', callIndex - 2) + 1, callIndex);
        Handler handler = handlersByPath.computeIfAbsent(
                callPath.substring(0, callIndex), unused -> new Handler(site, new LinkedHashMap<>()));
        String call = callPath.substring(callIndex);
        handler.setsByEffect()
                .merge(call + " " + result, faults, (former, added) -> added.size() <= former.size() ? added : former);
        if (knownEffects.add(site + call)) {
            countsBySite.removeInt(site);
        }
    }

    /** Returns the sets of one handler after another, those of the least combined first, until they have {@code faultCount}. */
    List<FaultSet> drawCombinations(int faultCount) {
        List<Draw> draws = new ArrayList<>();
        for (Handler handler : handlersByPath.values()) {
            double tryCount = countsBySite.getInt(handler.site()) + random.nextDouble();
            draws.add(new Draw(handler, tryCount / handler.setsByEffect().size()));
        }
        draws.sort(Comparator.comparingDouble(Draw::cost));
        List<FaultSet> drawn = new ArrayList<>();
        Set<String> drawnSites = new HashSet<>();
        int drawnFaultCount = 0;
        for (Draw draw : draws) {
            if (drawnFaultCount < faultCount && drawnSites.add(draw.handler().site())) {
                countsBySite.addTo(draw.handler().site(), 1);
                List<FaultSet> sets =
                        new ArrayList<>(draw.handler().setsByEffect().values());
                Collections.shuffle(sets, random);
                // Single faults alone are likelier to combine into a set of at most k.
                if (random.nextBoolean()) {
                    sets.removeIf(set -> set.size() > 1);
                }
                drawn.addAll(sets);
                drawnFaultCount += sets.stream().mapToInt(FaultSet::size).sum();
            }
        }
        return drawn;
    }
}
