package org.ldfi.cli;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.ldfi.campaign.CampaignClient;
import org.ldfi.campaign.SubmissionKeys;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.CampaignSummary;
import org.ldfi.report.store.PartsManifest;
import org.ldfi.report.store.StoreJson;

/**
 * Relates the parts of a campaign on a coordinator, to which each is a campaign of its own. Their submission keys share a
 * prefix, and a label of each part holds the manifest. Up to release 0.5.0, only the first part had it.
 */
final class PartKeys {
    private static final String MANIFEST_LABEL = "parts";

    private PartKeys() {}

    static String formatKey(PartsManifest manifest, int partIndex) {
        return SubmissionKeys.formatPartKey(manifest.submissionKey(), partIndex);
    }

    static CampaignDefinition attachKey(CampaignDefinition definition, PartsManifest manifest, int partIndex) {
        return definition.toBuilder()
                .setSubmissionKey(formatKey(manifest, partIndex))
                .putLabels(MANIFEST_LABEL, StoreJson.MAPPER.writeValueAsString(manifest))
                .build();
    }

    /** Returns the manifest of the campaign of which {@code campaignId} is a part, if it is one. */
    static Optional<PartsManifest> findManifest(CampaignClient client, long campaignId) {
        return SubmissionKeys.findWholeKey(
                        client.getStatus(campaignId).getSummary().getSubmissionKey())
                .flatMap(wholeKey -> readManifest(client, campaignId)
                        .or(() -> Optional.ofNullable(
                                        mapSummariesByKey(client).get(SubmissionKeys.formatPartKey(wholeKey, 0)))
                                .flatMap(first -> readManifest(client, first.getCampaignId()))));
    }

    private static Optional<PartsManifest> readManifest(CampaignClient client, long campaignId) {
        return Optional.ofNullable(
                        client.getDefinition(campaignId).getLabelsMap().get(MANIFEST_LABEL))
                .map(json -> StoreJson.MAPPER.readValue(json, PartsManifest.class));
    }

    /** Returns one element for each part, which is empty if the coordinator does not have the part. */
    static List<Optional<CampaignSummary>> listSummaries(CampaignClient client, PartsManifest manifest) {
        Map<String, CampaignSummary> summariesByKey = mapSummariesByKey(client);
        return IntStream.range(0, manifest.parts().size())
                .mapToObj(index -> Optional.ofNullable(summariesByKey.get(formatKey(manifest, index))))
                .toList();
    }

    private static Map<String, CampaignSummary> mapSummariesByKey(CampaignClient client) {
        return client.listCampaigns().stream()
                .collect(Collectors.toMap(CampaignSummary::getSubmissionKey, summary -> summary));
    }
}
