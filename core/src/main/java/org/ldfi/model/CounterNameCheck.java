package org.ldfi.model;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a campaign from passing because of a misspelt counter, whose assertion cannot fail. An asserted counter has a coverage gap if no run
 * on any worker increments it, and some run increments a counter that has no assertion. Thread-safe.
 */
public final class CounterNameCheck {
    public static final String GAP_KIND = "unused-counter";

    private final Set<String> usedCounters = new HashSet<>();
    private @Nullable CampaignContext campaign;
    /** The version of the runs that {@link #usedCounters} describes. */
    private @Nullable String version;

    public synchronized void joinCampaign(CampaignContext newCampaign) {
        campaign = newCampaign;
        version = null;
    }

    /** As {@link #addRun(Collection, Collection)}, for a target of which a worker may have several builds in turn. */
    public synchronized void addRun(
            Evidence evidence, Collection<String> assertedCounters, Collection<String> incrementedCounters) {
        // A failure may have lost its version with its report.
        boolean showsVersion = evidence.version() != null || Boolean.TRUE.equals(evidence.passed());
        String runVersion = Objects.requireNonNullElse(evidence.version(), "");
        if (campaign != null && showsVersion && !runVersion.equals(version)) {
            version = runVersion;
            usedCounters.clear();
            campaign.setTargetVersion(runVersion);
        }
        addRun(assertedCounters, incrementedCounters);
    }

    /** Call it before the run's result is reported. */
    public synchronized void addRun(Collection<String> assertedCounters, Collection<String> incrementedCounters) {
        if (campaign == null) {
            return;
        }
        usedCounters.addAll(incrementedCounters);
        List<String> unassertedCounters = incrementedCounters.stream()
                .filter(counter -> !assertedCounters.contains(counter))
                .sorted()
                .toList();
        for (String counter : assertedCounters) {
            if (usedCounters.contains(counter)) {
                campaign.closeGap(
                        "used counter " + counter,
                        new CoverageGap(GAP_KIND, counter, "", ""),
                        new GapClosure.Refutation());
            } else if (!unassertedCounters.isEmpty()) {
                campaign.openGap(
                        "unused counter " + counter,
                        new CoverageGap(
                                GAP_KIND,
                                counter,
                                "no run increments the asserted counter [" + counter
                                        + "], and no assertion names the incremented counters " + unassertedCounters,
                                "correct the name, or give each incremented counter a maximum"));
            }
        }
    }
}
