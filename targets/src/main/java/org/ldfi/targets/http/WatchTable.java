package org.ldfi.targets.http;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Experiment;
import org.ldfi.targets.http.RunClassifier.Sample;

/**
 * Which behaviours the answers rely on, and whether each has been followed by the window for late work. That needs no further
 * run if the process that showed the behaviour lived for the whole window afterwards. Thread-safe.
 */
final class WatchTable {
    private final Duration window;
    private final Map<UUID, Watch> watchesByOutline = new HashMap<>();
    private final Set<UUID> requiredOutlines = new HashSet<>();
    private final Set<UUID> requiredFirstOutlines = new HashSet<>();
    private final Set<Set<UUID>> requiredCombinations = new HashSet<>();
    private final Map<Source, Set<UUID>> outlinesBySource = new LinkedHashMap<>();

    /**
     * The run that first showed some behaviours.
     *
     * @param isPass false if it has a failure that late work could undo
     * @param isCombination whether only the combination of its behaviours is new, or that it is a first request
     * @param needsNewSystem whether no earlier first request had its behaviours. A new process may leave other late work than a used one
     */
    record Source(Experiment experiment, int phase, boolean isPass, boolean isCombination, boolean needsNewSystem) {
        /** Returns the phase, or the last one of a newer {@code baseline} that has fewer. */
        int getPhase(Baseline baseline) {
            return Math.min(phase, baseline.predecessors().size());
        }
    }

    private record Watch(ProcessLifetime lifetime, long endNanos) {}

    WatchTable(Duration window) {
        this.window = window;
    }

    /** Starts a watch for each behaviour of a run that has none. {@code outlines} has them by instance. */
    synchronized void addRun(Observation observation, Map<String, UUID> outlines) {
        outlines.forEach((instance, outline) -> {
            ProcessLifetime lifetime = observation.lifetimes().get(instance);
            if (lifetime != null && findWatch(outline) == null) {
                watchesByOutline.put(outline, new Watch(lifetime, observation.endNanos() + window.toNanos()));
            }
        });
    }

    /**
     * Records that an answer relies on the run of {@code sample} having no late work, and returns whether that needs a further watch.
     *
     * @param watchesCombinations whether a check must follow each combination of behaviours, since it sees all instances at once
     */
    synchronized boolean requireWatches(
            Experiment experiment, Sample sample, Collection<UUID> outlines, boolean watchesCombinations) {
        boolean needsNewSystem = !sample.hasFailed() && sample.phase() == 0 && requiredFirstOutlines.addAll(outlines);
        boolean isNewCombination =
                needsNewSystem || (watchesCombinations && requiredCombinations.add(Set.copyOf(outlines)));
        List<UUID> newOutlines = outlines.stream().filter(requiredOutlines::add).toList();
        if (newOutlines.isEmpty() && !isNewCombination) {
            return false;
        }
        Source source =
                new Source(experiment, sample.phase(), !sample.hasFailed(), newOutlines.isEmpty(), needsNewSystem);
        outlinesBySource
                .computeIfAbsent(source, key -> new HashSet<>())
                .addAll(isNewCombination ? outlines : newOutlines);
        return true;
    }

    synchronized void clearRequirements() {
        requiredOutlines.clear();
        requiredFirstOutlines.clear();
        requiredCombinations.clear();
        outlinesBySource.clear();
    }

    synchronized List<Source> listSources() {
        return List.copyOf(outlinesBySource.keySet());
    }

    /** Returns the behaviours that {@code source} must show when it runs again. */
    synchronized Set<UUID> getOutlines(Source source) {
        return Set.copyOf(outlinesBySource.getOrDefault(source, Set.of()));
    }

    /** Returns the time until the watches of {@code source} are complete, or null if a restart has ended one early. */
    synchronized @Nullable Duration findRemainingTime(Source source) {
        long remainingNanos = 0;
        for (UUID outline : getOutlines(source)) {
            Watch watch = findWatch(outline);
            if (watch == null) {
                return null;
            }
            remainingNanos = Math.max(remainingNanos, watch.endNanos() - System.nanoTime());
        }
        return Duration.ofNanos(remainingNanos);
    }

    private @Nullable Watch findWatch(UUID outline) {
        Watch watch = watchesByOutline.get(outline);
        return watch == null || watch.lifetime().isEndedBefore(watch.endNanos()) ? null : watch;
    }
}
