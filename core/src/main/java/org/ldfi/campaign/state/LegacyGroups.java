package org.ldfi.campaign.state;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.SubmissionKeys;
import org.ldfi.campaign.SubmissionKeys.PartKey;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.GroupDefinition;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Derives the groups of formats 5 and 6, in which only the submission keys and a label related the parts. In release 0.6.0
 * each part has the manifest in that label, and in 0.5.0 only part 0 does.
 *
 * <p>The result depends on the retained campaigns alone, so it is equal on a coordinator that has applied the entries and
 * on one that has loaded a snapshot.
 */
final class LegacyGroups {
    private static final String MANIFEST_LABEL = "parts";

    /** @param labelled the group that the part's own label describes */
    private record Part(
            long campaignId,
            PartKey key,
            List<String> givenFaults,
            @Nullable GroupDefinition labelled) {}

    private LegacyGroups() {}

    static List<CampaignGroup> deriveGroups(List<Campaign> campaigns) {
        List<CampaignGroup> groups = new ArrayList<>();
        Map<String, List<Part>> partsByGroupKey = new LinkedHashMap<>();
        Map<Long, CampaignGroup> undividedById = new LinkedHashMap<>();
        for (Campaign campaign : campaigns) {
            CampaignDefinition definition = campaign.getDefinition();
            undividedById.put(campaign.getId(), CampaignGroup.createUndivided(campaign.getId(), definition));
            SubmissionKeys.parsePartKey(definition.getSubmissionKey())
                    .ifPresent(key -> partsByGroupKey
                            .computeIfAbsent(key.groupKey(), ignored -> new ArrayList<>())
                            .add(new Part(
                                    campaign.getId(),
                                    key,
                                    CampaignGroup.listGivenFaults(definition),
                                    readLabel(definition, key).orElse(null))));
        }
        for (List<Part> parts : partsByGroupKey.values()) {
            GroupDefinition common = parts.stream()
                    .flatMap(part -> Optional.ofNullable(part.labelled()).stream())
                    .findFirst()
                    .orElseGet(() -> defineGroupWithoutManifest(parts, undividedById));
            Map<String, CampaignGroup> groupsByIdentity = new LinkedHashMap<>();
            for (Part part : parts) {
                GroupDefinition definition = part.labelled() == null ? common : part.labelled();
                int index = part.key().partIndex();
                if (part.labelled() != null || (index > 0 && index < common.getPartCount())) {
                    groupsByIdentity
                            .computeIfAbsent(
                                    definition.getPartCount() + " " + definition.getIdentity(),
                                    ignored -> CampaignGroup.create(definition))
                            .addPart(index, part.campaignId(), part.givenFaults());
                    undividedById.remove(part.campaignId());
                }
            }
            groups.addAll(groupsByIdentity.values());
        }
        groups.addAll(undividedById.values());
        return groups;
    }

    /** Retention has deleted part 0 with the manifest. The group keeps its index, so it has no verdict. */
    private static GroupDefinition defineGroupWithoutManifest(
            List<Part> parts, Map<Long, CampaignGroup> undividedById) {
        Part last = parts.stream()
                .max(Comparator.comparingInt(part -> part.key().partIndex()))
                .orElseThrow();
        return Objects.requireNonNull(undividedById.get(last.campaignId())).getDefinition().toBuilder()
                .setKey(last.key().groupKey())
                .setPartCount(last.key().partIndex() + 1)
                .build();
    }

    /** A client may store any text in a label, and no entry may fail on it. */
    private static Optional<GroupDefinition> readLabel(CampaignDefinition definition, PartKey key) {
        String manifest = definition.getLabelsOrDefault(MANIFEST_LABEL, "");
        try {
            JsonNode json = JsonMapper.shared().readTree(manifest);
            return Optional.of(GroupDefinition.newBuilder()
                            .setKey(key.groupKey())
                            .setIdentity(json.path("identity").asString(""))
                            .setPartCount(json.path("parts").size())
                            .setManifest(manifest)
                            .setTargetName(json.path("target_source").asString(""))
                            .build())
                    .filter(group -> key.partIndex() < group.getPartCount());
        } catch (JacksonException exception) {
            return Optional.empty();
        }
    }
}
