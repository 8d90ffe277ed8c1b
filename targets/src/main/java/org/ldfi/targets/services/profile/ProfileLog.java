package org.ldfi.targets.services.profile;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.CampaignContext;
import org.ldfi.model.GapClosure;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Exchanges {@linkplain ProfileUpdate discoveries} with the log of the current campaign, if there is one. Thread-safe. */
public final class ProfileLog {
    /** Those that this process has made or read, in that order. */
    private final Set<ProfileUpdate> knownUpdates = new LinkedHashSet<>();

    private @Nullable CampaignContext campaign;
    private int readCount;

    /** The output of {@code build_id}: empty without that command, and null until it is read. */
    public volatile @Nullable String buildId;

    /** A worker with another {@code buildId} may be left out of the campaign, so its failures must not count. */
    record Entry(@Nullable String buildId, ProfileUpdate discovery) {}

    /** Continues with the log of {@code newCampaign}. It gets all that this process knows. */
    public synchronized void joinCampaign(CampaignContext newCampaign) {
        campaign = newCampaign;
        readCount = 0;
        knownUpdates.stream()
                .filter(discovery -> !(discovery instanceof ProfileUpdate.Invalidation
                        || discovery instanceof ProfileUpdate.UnverifiedAnswer))
                .forEach(this::logUpdate);
        listUnverifiedAnswers().forEach(this::logUpdate);
    }

    /** Returns the answers of all processes since the last invalidation. */
    public synchronized List<ProfileUpdate.UnverifiedAnswer> listUnverifiedAnswers() {
        List<ProfileUpdate.UnverifiedAnswer> answers = new ArrayList<>();
        for (ProfileUpdate update : knownUpdates) {
            if (update instanceof ProfileUpdate.Invalidation) {
                answers.clear();
            } else if (update instanceof ProfileUpdate.UnverifiedAnswer answer) {
                answers.add(answer);
            }
        }
        return answers;
    }

    public synchronized void publishUpdate(ProfileUpdate discovery) {
        if (knownUpdates.add(discovery)) {
            logUpdate(discovery);
        }
    }

    private void logUpdate(ProfileUpdate discovery) {
        if (campaign == null) {
            return;
        }
        if (buildId != null) {
            campaign.setTargetVersion(buildId);
        }
        String text = JsonMapper.shared().writeValueAsString(new Entry(buildId, discovery));
        if (discovery instanceof ProfileUpdate.Invalidation invalidation) {
            campaign.restartSearch(text, invalidation.reason());
        } else if (discovery instanceof ProfileUpdate.FailedRun run
                && run.explanation() == null
                && !run.experiment().faults().isEmpty()) {
            campaign.addFailure(text, run.experiment().toExperiment(), run.reason());
        } else if (discovery instanceof ProfileUpdate.OpenedGap opened && opened.pendingFailure() == null) {
            campaign.openGap(text, opened.gap());
        } else if (discovery instanceof ProfileUpdate.ClosedGap closed && closed.gap() != null) {
            campaign.closeGap(text, closed.gap(), closed.toClosure());
        } else if (discovery instanceof ProfileUpdate.WaivedGap waived) {
            campaign.closeGap(text, waived.gap(), new GapClosure.Waiver(waived.reason()));
        } else if (discovery instanceof ProfileUpdate.Limit limit) {
            campaign.addLimit(limit.limit());
        } else {
            campaign.addDiscovery(text);
        }
    }

    public synchronized boolean hasCampaign() {
        return campaign != null;
    }

    public synchronized boolean isOnCluster() {
        return campaign != null && !campaign.isEmbedded();
    }

    public synchronized void requireOneMachine() {
        if (campaign != null && !campaign.isEmbedded()) {
            campaign.requireOneMachine();
        }
    }

    /** Returns what other processes with this build have logged since the last poll. */
    public synchronized List<ProfileUpdate> pollUpdates() {
        List<ProfileUpdate> updates = new ArrayList<>();
        String ownBuildId = buildId;
        if (campaign == null || ownBuildId == null) {
            return updates;
        }
        for (String text : campaign.listDiscoveries(readCount)) {
            readCount++;
            JsonNode entry = JsonMapper.shared().readTree(text);
            if (ownBuildId.equals(entry.path("buildId").stringValue(null))) {
                FormerUpdates.readUpdates(entry.get("discovery")).stream()
                        .filter(knownUpdates::add)
                        .forEach(updates::add);
            }
        }
        // A gap of an earlier format lasts only as long as its search, unless it is logged again.
        updates.stream().filter(FormerUpdates::isFormerGap).forEach(this::logUpdate);
        return updates;
    }
}
