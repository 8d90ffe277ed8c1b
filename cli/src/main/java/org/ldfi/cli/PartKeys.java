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

/**
 * Relates the parts of a campaign on a coordinator, to which each is a campaign of its own. Their submission keys share a
 * prefix.
 */
final class PartKeys {
    private PartKeys() {}

    static String formatKey(PartsManifest manifest, int partIndex) {
        return SubmissionKeys.formatPartKey(manifest.submissionKey(), partIndex);
    }

    static CampaignDefinition attachKey(CampaignDefinition definition, PartsManifest manifest, int partIndex) {
        return definition.toBuilder()
                .setSubmissionKey(formatKey(manifest, partIndex))
                .build();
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
