package org.ldfi.targets.http;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.CampaignContext;
import org.ldfi.model.GapClosure;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Exchanges {@linkplain Discovery discoveries} with the log of the current campaign, if there is one. Thread-safe. */
final class DiscoveryChannel {
    /** Those that this process has made or read, in that order. */
    private final Set<Discovery> knownDiscoveries = new LinkedHashSet<>();

    private @Nullable CampaignContext campaign;
    private int readCount;

    /** The output of {@code build_id}: empty without that command, and null until it is read. */
    volatile @Nullable String buildId;

    /** A worker with another {@code buildId} may be left out of the campaign, so its failures must not count. */
    record Entry(@Nullable String buildId, Discovery discovery) {}

    /** Continues with the log of {@code newCampaign}. It gets all that this process knows. */
    synchronized void joinCampaign(CampaignContext newCampaign) {
        campaign = newCampaign;
        readCount = 0;
        knownDiscoveries.stream()
                .filter(discovery -> !(discovery instanceof Discovery.Invalidation))
                .forEach(this::logDiscovery);
    }

    synchronized void publishDiscovery(Discovery discovery) {
        if (knownDiscoveries.add(discovery)) {
            logDiscovery(discovery);
        }
    }

    private void logDiscovery(Discovery discovery) {
        if (campaign == null) {
            return;
        }
        campaign.setTargetVersion(Objects.requireNonNullElse(buildId, ""));
        String text = JsonMapper.shared().writeValueAsString(new Entry(buildId, discovery));
        if (discovery instanceof Discovery.Invalidation invalidation) {
            campaign.restartSearch(text, invalidation.reason());
        } else if (discovery instanceof Discovery.FailedRun run
                && run.explanation() == null
                && !run.experiment().faults().isEmpty()) {
            campaign.addFailure(text, run.experiment().toExperiment(), run.reason());
        } else if (discovery instanceof Discovery.OpenedGap opened && opened.pendingFailure() == null) {
            campaign.openGap(text, opened.gap());
        } else if (discovery instanceof Discovery.ClosedGap closed && closed.gap() != null) {
            campaign.closeGap(text, closed.gap(), closed.toClosure());
        } else if (discovery instanceof Discovery.WaivedGap waived) {
            campaign.closeGap(text, waived.gap(), new GapClosure.Waiver(waived.reason()));
        } else if (discovery instanceof Discovery.Limit limit) {
            campaign.addLimit(limit.limit());
        } else {
            campaign.addDiscovery(text);
        }
    }

    synchronized boolean hasCampaign() {
        return campaign != null;
    }

    synchronized boolean isOnCluster() {
        return campaign != null && !campaign.isEmbedded();
    }

    synchronized void requireOneMachine() {
        if (campaign != null && !campaign.isEmbedded()) {
            campaign.requireOneMachine();
        }
    }

    /** Returns what other processes with this build have logged since the last poll. */
    synchronized List<Discovery> pollDiscoveries() {
        List<Discovery> discoveries = new ArrayList<>();
        String ownBuildId = buildId;
        if (campaign == null || ownBuildId == null) {
            return discoveries;
        }
        for (String text : campaign.listDiscoveries(readCount)) {
            readCount++;
            JsonNode entry = JsonMapper.shared().readTree(text);
            if (ownBuildId.equals(entry.path("buildId").stringValue(null))) {
                FormerDiscoveries.readDiscoveries(entry.get("discovery")).stream()
                        .filter(knownDiscoveries::add)
                        .forEach(discoveries::add);
            }
        }
        // A gap of an earlier format lasts only as long as its search, unless it is logged again.
        discoveries.stream().filter(FormerDiscoveries::isFormerGap).forEach(this::logDiscovery);
        return discoveries;
    }
}
