package org.ldfi.campaign.state;

import java.util.List;
import java.util.Optional;
import org.ldfi.campaign.GroupStatus;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.GroupDefinition;
import org.ldfi.campaign.proto.GroupPart;
import org.ldfi.campaign.proto.GroupRecord;
import org.ldfi.model.InputException;

/** The parts of what a user calls one campaign. Each is a {@link Campaign}, and the log cancels and deletes them together. */
public final class CampaignGroup {
    private final GroupRecord.Builder record;

    CampaignGroup(GroupRecord record) {
        this.record = record.toBuilder();
    }

    /** Returns a group that has no part yet. */
    static CampaignGroup create(GroupDefinition definition) {
        return new CampaignGroup(
                GroupRecord.newBuilder().setDefinition(definition).build());
    }

    static CampaignGroup createUndivided(long campaignId, CampaignDefinition definition) {
        CampaignGroup group = create(GroupDefinition.newBuilder()
                .setKey(definition.getSubmissionKey())
                .setPartCount(1)
                .setTargetName(definition.getTarget().getName())
                .build());
        group.addPart(0, campaignId, listGivenFaults(definition));
        return group;
    }

    static List<String> listGivenFaults(CampaignDefinition definition) {
        return definition.getSearchOptions().getGivenList();
    }

    /** Returns the campaign id of the part that was submitted first. */
    public long getId() {
        return record.getParts(0).getCampaignId();
    }

    public List<Long> listCampaignIds() {
        return record.getPartsList().stream().map(GroupPart::getCampaignId).toList();
    }

    /** Returns the ids of the faults that every experiment of the part {@code campaignId} has, and that the log leaves out. */
    public List<String> listGivenFaults(long campaignId) {
        return findPart(campaignId).orElseThrow().getGivenFaultsList();
    }

    public GroupRecord toRecord() {
        return record.build();
    }

    GroupDefinition getDefinition() {
        return record.getDefinition();
    }

    boolean isDivided() {
        return GroupStatus.isDivided(getDefinition());
    }

    boolean isCancelled() {
        return record.getIsCancelled();
    }

    boolean isWithdrawn(long campaignId) {
        return findPart(campaignId).filter(GroupPart::getIsWithdrawn).isPresent();
    }

    void addPart(int index, long campaignId, List<String> givenFaults) {
        record.addParts(
                GroupPart.newBuilder().setIndex(index).setCampaignId(campaignId).addAllGivenFaults(givenFaults));
    }

    /** Refuses the {@code definition} of another campaign. A group that has lost its manifest accepts any with enough parts. */
    void checkDefinition(GroupDefinition definition) {
        GroupDefinition own = getDefinition();
        boolean isSame = own.getManifest().isEmpty()
                ? isDivided() && own.getPartCount() <= definition.getPartCount()
                : own.getIdentity().equals(definition.getIdentity()) && own.getPartCount() == definition.getPartCount();
        if (!isSame) {
            throw createKeyError(definition.getKey());
        }
    }

    InputException createKeyError(String key) {
        return new InputException("the submission key '" + key + "' belongs to campaign " + getId()
                + ", whose mesh, flows, scopes or options differ");
    }

    /** Accepts parts again. {@code definition} has passed {@link #checkDefinition}. */
    void reopen(GroupDefinition definition) {
        record.clearIsCancelled();
        if (getDefinition().getManifest().isEmpty()) {
            record.setDefinition(definition);
        }
    }

    void markCancelled() {
        record.setIsCancelled(isDivided()).getPartsBuilderList().forEach(GroupPart.Builder::clearIsWithdrawn);
    }

    void markWithdrawn() {
        record.getPartsBuilderList().forEach(part -> part.setIsWithdrawn(!isCancelled()));
    }

    void markSubmitted(long campaignId) {
        record.getPartsBuilder(listCampaignIds().indexOf(campaignId)).clearIsWithdrawn();
    }

    private Optional<GroupPart> findPart(long campaignId) {
        return record.getPartsList().stream()
                .filter(part -> part.getCampaignId() == campaignId)
                .findFirst();
    }
}
