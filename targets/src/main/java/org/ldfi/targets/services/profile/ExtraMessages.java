package org.ldfi.targets.services.profile;

import java.util.HashMap;
import java.util.Map;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.targets.services.history.CausedMessages;
import org.ldfi.targets.services.proxy.ExemptMessages;

/**
 * Finds the pings, session settings and polls that a fault set causes beyond those of its request, as the test of a connection before a
 * retry. It uses only the runs that the set gets anyway. Thread-safe.
 */
public final class ExtraMessages {
    /** Runs in which a fault has met no call lack its messages, so each set of fired faults is tested by itself. */
    private final Map<Experiment, Map<FaultSet, CausedMessages>> evidenceByExperiment = new HashMap<>();

    private final Map<Experiment, Map<String, Integer>> countsByExperiment = new HashMap<>();

    /** Returns how many further messages with each text are attempts in the runs of {@code experiment}. */
    public synchronized Map<String, Integer> getCounts(Experiment experiment) {
        return countsByExperiment.getOrDefault(experiment, Map.of());
    }

    /** Adds a run of {@code experiment} whose request has succeeded. */
    public synchronized void addRun(
            Experiment experiment, FaultSet firedFaults, Map<String, ExemptMessages> messagesByText) {
        if (experiment.faults().size() > 0 && !countsByExperiment.containsKey(experiment)) {
            evidenceByExperiment
                    .computeIfAbsent(experiment, key -> new HashMap<>())
                    .computeIfAbsent(firedFaults, key -> new CausedMessages())
                    .addRun(messagesByText);
        }
    }

    /** Fixes the counts of {@code experiment}, and returns whether its runs so far lack attempts. That is true at most once. */
    public synchronized boolean learnCounts(Experiment experiment) {
        Map<FaultSet, CausedMessages> evidence = evidenceByExperiment.remove(experiment);
        if (evidence == null) {
            return false;
        }
        Map<String, Integer> counts = new HashMap<>();
        for (CausedMessages messages : evidence.values()) {
            messages.countCausedMessages().forEach((text, count) -> counts.merge(text, count, Math::max));
        }
        counts.values().removeIf(count -> count == 0);
        countsByExperiment.put(experiment, Map.copyOf(counts));
        return !counts.isEmpty();
    }
}
