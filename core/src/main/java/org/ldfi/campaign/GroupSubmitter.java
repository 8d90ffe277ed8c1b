package org.ldfi.campaign;

import java.util.List;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.GroupDefinition;
import org.ldfi.campaign.proto.SubmitReply;
import org.ldfi.campaign.proto.SubmitRequest;
import org.ldfi.model.CapacityException;
import org.ldfi.model.InputException;

/**
 * The submissions of one command. Only the first that the cluster acknowledges creates or reopens the group, so a
 * cancellation also stops the parts that the command has yet to submit. Not thread-safe.
 */
public final class GroupSubmitter {
    private final CampaignClient client;
    private final GroupDefinition group;
    private final boolean resumes;
    /** That of a part whose submission was acknowledged, or 0. */
    private long campaignId;

    /** {@code resumes} has the effect of {@link CampaignClient#submitOrResume} on each part, and reopens a cancelled group. */
    public GroupSubmitter(CampaignClient client, GroupDefinition group, boolean resumes) {
        this.client = client;
        this.group = group;
        this.resumes = resumes;
    }

    /** Returns {@code definition} with the submission key that {@link #submitPart} gives it. */
    public CampaignDefinition attachKey(int partIndex, CampaignDefinition definition) {
        return definition.toBuilder()
                .setSubmissionKey(
                        GroupStatus.isDivided(group)
                                ? SubmissionKeys.formatPartKey(group.getKey(), partIndex)
                                : group.getKey())
                .build();
    }

    /**
     * Submits a part, or returns the one that the group has at {@code partIndex}.
     *
     * @throws CapacityException if the call may succeed after another campaign has ended
     */
    public SubmitReply submitPart(int partIndex, CampaignDefinition definition) {
        SubmitRequest.Builder request = SubmitRequest.newBuilder()
                .setDefinition(attachKey(partIndex, definition))
                .setResume(resumes)
                .setIsPart(GroupStatus.isDivided(group));
        if (request.getIsPart() && campaignId == 0) {
            request.setGroup(group);
        }
        SubmitReply reply = client.submitRequest(request.build());
        campaignId = reply.getCampaignId();
        return reply;
    }

    /**
     * Submits every part, and returns the reply to the first. If the cluster refuses a later one, the others stop, so
     * that no fraction of the campaign runs. Any later submission of them continues them.
     */
    public SubmitReply submitAllParts(List<CampaignDefinition> definitions) {
        SubmitReply firstReply = submitPart(0, definitions.get(0));
        for (int index = 1; index < definitions.size(); index++) {
            try {
                submitPart(index, definitions.get(index));
            } catch (InputException exception) {
                client.withdrawGroup(campaignId);
                throw new InputException(
                        "part " + (index + 1) + " of " + definitions.size()
                                + " was refused, so the campaign does not run: " + exception.getMessage(),
                        exception);
            }
        }
        return firstReply;
    }
}
