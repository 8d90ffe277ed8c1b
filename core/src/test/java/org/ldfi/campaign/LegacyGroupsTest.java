package org.ldfi.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.Command;
import org.ldfi.campaign.proto.EndPart;
import org.ldfi.campaign.proto.GroupDefinition;
import org.ldfi.campaign.proto.LeaderStart;
import org.ldfi.campaign.proto.LogEntry;
import org.ldfi.campaign.proto.Retention;
import org.ldfi.campaign.proto.StopProposal;
import org.ldfi.campaign.proto.StopReason;
import org.ldfi.campaign.proto.Submission;
import org.ldfi.campaign.proto.SubmitReply;
import org.ldfi.campaign.proto.SubmitRequest;
import org.ldfi.campaign.state.CampaignGroup;
import org.ldfi.campaign.state.CampaignStateMachine;
import org.ldfi.model.Request;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.SearchVersion;

/** The groups of campaigns that releases 0.5.0 and 0.6.0 have logged. */
class LegacyGroupsTest {
    private CampaignStateMachine state = new CampaignStateMachine(ArchiveStore.IN_MEMORY);

    @Test
    void labelsAndKeysRelateTheParts() throws IOException {
        submitCampaign(5, "old#part-1", "");
        submitCampaign(5, "old#part-0", formatManifest(2));
        submitCampaign(6, "new#part-2", formatManifest(3));
        submitCampaign(6, "#part-0", formatManifest(2));
        submitCampaign(6, "#part-1", formatManifest(2));
        submitCampaign(6, "plain", "");

        assertThat(upgradeLog())
                .containsExactly("'old' of 2: 1=1 0=2", "'new' of 3: 2=3", "'' of 2: 0=4 1=5", "'plain' of 1: 0=6");
    }

    @Test
    void submissionsThatTheCurrentFormatRefusesKeepTheirIdsAndStaySeparate() throws IOException {
        submitCampaign(6, "night", "");
        submitCampaign(6, "night#part-0", formatManifest(2));
        submitCampaign(6, "night#part-2", "");
        submitCampaign(6, "other#part-0", "{not JSON");

        assertThat(upgradeLog())
                .containsExactly(
                        "'night' of 1: 0=1",
                        "'night' of 2: 0=2",
                        "'night#part-2' of 1: 0=3",
                        "'other#part-0' of 1: 0=4");
    }

    @Test
    void aPartThatAnEarlierReleaseHasDeletedIsMissingUntilItIsSubmittedAgain() throws IOException {
        applyCommand(
                5,
                Command.newBuilder()
                        .setLeaderStart(LeaderStart.newBuilder()
                                .setInitialMinWorkers(1)
                                .setRetention(Retention.newBuilder()
                                        .setMaxCampaignCount(1)
                                        .setMaxBytes(Long.MAX_VALUE))));
        endCampaign(submitCampaign(5, "night#part-0", formatManifest(3)));
        endCampaign(submitCampaign(5, "night#part-1", ""));

        assertThat(upgradeLog()).containsExactly("'night' of 2: 1=2");

        applySubmission(
                CampaignStateMachine.FORMAT_VERSION,
                SubmitRequest.newBuilder()
                        .setDefinition(defineCampaign("night#part-0"))
                        .setIsPart(true)
                        .setGroup(GroupDefinition.newBuilder()
                                .setKey("night")
                                .setPartCount(3)
                                .setManifest(formatManifest(3))));
        assertThat(upgradeLog()).containsExactly("'night' of 3: 1=2 0=3");
    }

    /** Applies an entry of the current format to the state and to its snapshot, and describes their equal groups. */
    private List<String> upgradeLog() throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (LogStateMachine.Snapshot snapshot = state.takeSnapshot()) {
            snapshot.writeTo(bytes);
        }
        applyCommand(CampaignStateMachine.FORMAT_VERSION, Command.newBuilder());
        List<String> groups = describeGroups();
        state = new CampaignStateMachine(ArchiveStore.IN_MEMORY);
        state.restoreSnapshot(new ByteArrayInputStream(bytes.toByteArray()));
        applyCommand(CampaignStateMachine.FORMAT_VERSION, Command.newBuilder());
        assertThat(describeGroups()).isEqualTo(groups);
        return groups;
    }

    private List<String> describeGroups() {
        return state.getGroups().getGroups().stream()
                .map(CampaignGroup::toRecord)
                .map(group -> "'" + group.getDefinition().getKey() + "' of "
                        + group.getDefinition().getPartCount() + ":"
                        + group.getPartsList().stream()
                                .map(part -> " " + part.getIndex() + "=" + part.getCampaignId())
                                .collect(Collectors.joining()))
                .toList();
    }

    private static String formatManifest(int partCount) {
        return "{\"identity\": \"a\", \"parts\": " + Collections.nCopies(partCount, "{}") + "}";
    }

    private static CampaignDefinition.Builder defineCampaign(String key) {
        return Definitions.createDefinition(key, 1, List.of(Request.EMPTY), SearchOptions.Mode.GUARDED);
    }

    private long submitCampaign(int formatVersion, String key, String manifest) {
        CampaignDefinition.Builder definition = defineCampaign(key);
        if (!manifest.isEmpty()) {
            definition.putLabels("parts", manifest);
        }
        return applySubmission(formatVersion, SubmitRequest.newBuilder().setDefinition(definition));
    }

    private long applySubmission(int formatVersion, SubmitRequest.Builder request) {
        Command.Builder command =
                Command.newBuilder().setSubmission(Submission.newBuilder().setRequest(request));
        return ((SubmitReply) applyCommand(formatVersion, command)).getCampaignId();
    }

    private void endCampaign(long campaignId) {
        applyCommand(
                5,
                Command.newBuilder()
                        .setStop(StopProposal.newBuilder()
                                .setCampaignId(campaignId)
                                .setReason(StopReason.STOP_REASON_CANCELLED)));
        applyCommand(
                5,
                Command.newBuilder()
                        .setEndPart(EndPart.newBuilder()
                                .setCampaignId(campaignId)
                                .setChangeIndex(state.getAppliedIndex())
                                .setIsLast(true)));
    }

    private Message applyCommand(int formatVersion, Command.Builder command) {
        long index = state.getAppliedIndex() + 1;
        LogEntry entry = LogEntry.newBuilder()
                .setFormatVersion(formatVersion)
                .setSearchVersion(SearchVersion.CURRENT)
                .setTerm(1)
                .setTimeMs(index)
                .addCommands(command)
                .build();
        return state.applyEntry(index, 1, entry).get(0);
    }
}
