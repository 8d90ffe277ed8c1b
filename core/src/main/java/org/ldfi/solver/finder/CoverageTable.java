package org.ldfi.solver.finder;

import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultSet;

/**
 * Counts how often each site has been tried. A site is a fault without the outer part of its path, so the faults on one call
 * of one handler count together, whoever called that handler.
 */
final class CoverageTable {
    private record Draw(Fault point, double cost) {}

    // A crash acts on many calls at once, so it is tried more often than a fault on one attempt. See journal/finder.md.
    private static final double SHARED_START_WEIGHT = 2;
    private static final double SHARED_EXTENSION_WEIGHT = 3;

    private final Random random;
    private final Object2IntOpenHashMap<Fault> countsBySite = new Object2IntOpenHashMap<>();
    private final Object2IntOpenHashMap<List<Object>> countsByExtension = new Object2IntOpenHashMap<>();

    CoverageTable(Random random) {
        this.random = random;
    }

    static Fault getSite(Fault fault) {
        String subject = fault.subject();
        int start = subject.lastIndexOf('/', subject.lastIndexOf('/') - 1) + 1;
        return start == 0 ? fault : new Fault(fault.kind(), subject.substring(start));
    }

    void countTry(Fault fault) {
        countsBySite.addTo(getSite(fault), 1);
    }

    /** Returns {@code points} in a random order in which the least tried sites come first. */
    List<Fault> orderPoints(List<Fault> points) {
        List<Draw> draws = new ArrayList<>(points.size());
        for (Fault point : points) {
            draws.add(drawPoint(point, countsBySite.getInt(getSite(point)), SHARED_START_WEIGHT));
        }
        draws.sort(Comparator.comparingDouble(Draw::cost));
        return draws.stream().map(Draw::point).toList();
    }

    /** Chooses the one of {@code points} that has least often been added to {@code faults}, and counts it. */
    Fault chooseExtension(FaultSet faults, List<Fault> points) {
        List<Fault> sites = faults.faults().stream().map(CoverageTable::getSite).toList();
        Fault chosen = points.stream()
                .map(point -> drawPoint(
                        point, countsByExtension.getInt(List.of(sites, getSite(point))), SHARED_EXTENSION_WEIGHT))
                .min(Comparator.comparingDouble(Draw::cost))
                .orElseThrow()
                .point();
        countsByExtension.addTo(List.of(sites, getSite(chosen)), 1);
        return chosen;
    }

    private Draw drawPoint(Fault point, int tryCount, double sharedWeight) {
        return new Draw(point, (tryCount + random.nextDouble()) / (point.kind().isOnAttempt() ? 1 : sharedWeight));
    }
}
