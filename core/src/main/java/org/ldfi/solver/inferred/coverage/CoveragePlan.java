package org.ldfi.solver.inferred.coverage;

import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultKind;
import org.ldfi.model.Interner;
import org.ldfi.solver.inferred.model.Digests;
import org.ldfi.solver.inferred.model.Site;
import org.ldfi.solver.inferred.model.SiteDigests;

/** Enumerates combinations from the callees upward. It remembers its results by the digests of the sites. */
public final class CoveragePlan {
    private final int maxFaults;
    private final List<FaultKind> kinds;
    private final int maxCombinationCount;
    private final Interner<Fault> sharedFaults = new Interner<>();
    private final Map<Long, SiteSummary> summaries = new ConcurrentHashMap<>();
    private final Map<Long, Combinations> combinationsBySites = new ConcurrentHashMap<>();
    private SiteDigests digests = new SiteDigests();

    /** The combinations of one handler. If there are more than the limit, it {@code isTruncated} and {@code list} is empty. */
    public record Combinations(List<Combination> list, boolean isTruncated) {}

    public CoveragePlan(int maxFaults, List<FaultKind> kinds, int maxCombinationCount) {
        this.maxFaults = maxFaults;
        this.kinds = kinds;
        this.maxCombinationCount = maxCombinationCount;
    }

    /**
     * Returns, for the sites of each handler, every combination that at most k faults can cause at one of them. Lists that
     * the previous call returned are reused if their sites have not changed.
     */
    public List<Combinations> listCombinations(List<List<Site>> sitesByHandler, SiteDigests newDigests) {
        digests = newDigests;
        List<Long> keys = sitesByHandler.stream()
                .map(sites -> sites.stream()
                        .mapToLong(digests::getDigest)
                        .distinct()
                        .sorted()
                        .reduce(0, Digests::mixLong))
                .toList();
        combinationsBySites.keySet().retainAll(Set.copyOf(keys));
        // Callees go first, so that their callers find their summaries. Handlers of one height are independent.
        Map<Integer, Map<Long, List<Site>>> missingByHeight = new TreeMap<>();
        for (int index = 0; index < keys.size(); index++) {
            List<Site> sites = sitesByHandler.get(index);
            if (!combinationsBySites.containsKey(keys.get(index))) {
                missingByHeight
                        .computeIfAbsent(sites.get(0).computeHeight(), key -> new HashMap<>())
                        .putIfAbsent(keys.get(index), sites);
            }
        }
        missingByHeight
                .values()
                .forEach(missing -> List.copyOf(missing.entrySet()).parallelStream()
                        .forEach(entry -> combinationsBySites.put(entry.getKey(), enumerateSites(entry.getValue()))));
        return keys.stream()
                .map(key -> Objects.requireNonNull(combinationsBySites.get(key)))
                .toList();
    }

    private Combinations enumerateSites(List<Site> sites) {
        Set<Combination> combinations = new ObjectLinkedOpenHashSet<>();
        Set<Long> seenDigests = new HashSet<>();
        for (Site site : sites) {
            if (seenDigests.add(digests.getDigest(site))) {
                summaries.put(
                        digests.getDigest(site),
                        new Enumeration(this, site, combinations::add).enumerateCombinations());
                if (combinations.size() > maxCombinationCount) {
                    return new Combinations(List.of(), true);
                }
            }
        }
        return new Combinations(new ArrayList<>(combinations), false);
    }

    SiteSummary getSummary(Site site) {
        long digest = digests.getDigest(site);
        SiteSummary summary = summaries.get(digest);
        if (summary == null) {
            summary = new Enumeration(this, site, combination -> {}).enumerateCombinations();
            summaries.put(digest, summary);
        }
        return summary;
    }

    int getMaxFaults() {
        return maxFaults;
    }

    int getMaxCombinationCount() {
        return maxCombinationCount;
    }

    /** Returns the numbers of those of {@code faults} whose kind is in scope. No result depends on the order of the numbers. */
    synchronized BitSet internFaults(Fault... faults) {
        BitSet numbers = new BitSet();
        for (Fault fault : faults) {
            if (kinds.contains(fault.kind())) {
                numbers.set(sharedFaults.internValue(fault));
            }
        }
        return numbers;
    }
}
