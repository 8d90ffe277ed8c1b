package org.ldfi.campaign.state;

import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.SubmissionKeys;
import org.ldfi.campaign.SubmissionKeys.PartKey;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.SubmitRequest;
import org.ldfi.model.InputException;

/**
 * The groups of the retained campaigns. From the first entry of format 7 on, each campaign is in exactly one. Earlier
 * entries neither read nor change them, so they meet no new refusal, and their campaigns keep their ids.
 */
public final class CampaignGroups {
    private final TreeMap<Long, CampaignGroup> groupsById = new TreeMap<>();
    private final Map<Long, CampaignGroup> groupsByCampaignId = new HashMap<>();

    CampaignGroups() {}

    /** Returns the groups in order of submission. */
    public Collection<CampaignGroup> getGroups() {
        return Collections.unmodifiableCollection(groupsById.values());
    }

    /** Returns the group of a retained campaign. */
    public CampaignGroup getGroup(long campaignId) {
        return Objects.requireNonNull(groupsByCampaignId.get(campaignId));
    }

    /** Returns the newest group with {@code key}. Only releases before 0.7.0 gave one key to several. */
    public Optional<CampaignGroup> findGroup(String key) {
        return groupsById.descendingMap().values().stream()
                .filter(group -> group.getDefinition().getKey().equals(key))
                .findFirst();
    }

    /** Derives the groups of those {@code campaigns} that entries before format 7 have created. */
    void adoptCampaigns(Collection<Campaign> campaigns) {
        if (campaigns.size() != groupsByCampaignId.size()) {
            LegacyGroups.deriveGroups(campaigns.stream()
                            .filter(campaign -> !groupsByCampaignId.containsKey(campaign.getId()))
                            .toList())
                    .forEach(this::putGroup);
        }
    }

    /**
     * Returns the group that {@code request} addresses, or nothing if it creates one.
     *
     * @param campaign the one with the submission key of {@code request}
     * @throws InputException if a key of {@code request} belongs to another campaign
     */
    Optional<CampaignGroup> resolveGroup(SubmitRequest request, @Nullable Campaign campaign) {
        String key = request.getDefinition().getSubmissionKey();
        Optional<CampaignGroup> owner = Optional.ofNullable(campaign).map(found -> getGroup(found.getId()));
        if (!request.getIsPart()) {
            Optional<CampaignGroup> namesake = findGroup(key);
            if (owner.isEmpty() && namesake.isPresent()) {
                throw namesake.get().createKeyError(key);
            }
            return owner;
        }
        PartKey partKey = parsePartKey(request);
        if (owner.isPresent() && !owner.get().isDivided()) {
            throw owner.get().createKeyError(key);
        }
        Optional<CampaignGroup> group = owner.or(() -> findGroup(partKey.groupKey()));
        if (request.hasGroup()) {
            group.ifPresent(found -> found.checkDefinition(request.getGroup()));
        } else if (group.filter(found -> found.isDivided()
                        && partKey.partIndex() < found.getDefinition().getPartCount())
                .isEmpty()) {
            throw new InputException("no retained campaign has the part '" + key + "'");
        }
        return group;
    }

    /** Returns whether {@code request} must have no effect, because {@code group} was cancelled. */
    static boolean isBlocked(SubmitRequest request, CampaignGroup group) {
        return group.isCancelled() && !(request.hasGroup() && request.getResume());
    }

    /** Returns whether {@code request} asks to continue {@code campaign}, as every submission of a withdrawn part does. */
    boolean requestsResume(SubmitRequest request, Campaign campaign) {
        CampaignGroup group = groupsByCampaignId.get(campaign.getId());
        return group == null
                ? request.getResume()
                : !isBlocked(request, group) && (request.getResume() || group.isWithdrawn(campaign.getId()));
    }

    /** Records that {@code request} was accepted for {@code campaignId}. {@code resolved} is from {@link #resolveGroup}. */
    void addSubmission(SubmitRequest request, long campaignId, @Nullable CampaignGroup resolved) {
        CampaignDefinition definition = request.getDefinition();
        if (resolved == null && !request.getIsPart()) {
            putGroup(CampaignGroup.createUndivided(campaignId, definition));
            return;
        }
        CampaignGroup group = resolved == null ? CampaignGroup.create(request.getGroup()) : resolved;
        if (request.hasGroup()) {
            group.reopen(request.getGroup());
        }
        if (groupsByCampaignId.containsKey(campaignId)) {
            group.markSubmitted(campaignId);
        } else {
            group.addPart(parsePartKey(request).partIndex(), campaignId, CampaignGroup.listGivenFaults(definition));
            putGroup(group);
        }
    }

    void putGroup(CampaignGroup group) {
        groupsById.put(group.getId(), group);
        group.listCampaignIds().forEach(campaignId -> groupsByCampaignId.put(campaignId, group));
    }

    /** Removes the group of {@code campaignId}, if it has one. */
    void removeGroup(long campaignId) {
        CampaignGroup group = groupsByCampaignId.get(campaignId);
        if (group != null) {
            groupsById.remove(group.getId());
            group.listCampaignIds().forEach(groupsByCampaignId::remove);
        }
    }

    static PartKey parsePartKey(SubmitRequest request) {
        String key = request.getDefinition().getSubmissionKey();
        return SubmissionKeys.parsePartKey(key)
                .orElseThrow(() -> new InputException("the submission key '" + key + "' is not that of a part"));
    }
}
