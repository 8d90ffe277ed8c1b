package org.ldfi.cli;

import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.report.store.PartsManifest;
import org.ldfi.report.store.StoreJson;

/**
 * What a command submits for a campaign with several parts.
 *
 * @param definitions one for each part of {@code manifest}, without its key
 */
record PartDefinitions(PartsManifest manifest, List<CampaignDefinition> definitions) {
    /** Returns the definitions with a random submission key. */
    static PartDefinitions create(PartPlan plan, Function<PartPlan.Search, CampaignDefinition> definer) {
        List<CampaignDefinition> definitions = plan.searches().stream()
                .map(search -> Manifests.attachPartKey(
                        definer.apply(search),
                        search.part().flow(),
                        search.part().scope()))
                .toList();
        List<PartsManifest.Part> parts =
                plan.searches().stream().map(PartPlan.Search::part).toList();
        List<String> identities =
                definitions.stream().map(Manifests::computeIdentity).toList();
        String identity = UUID.nameUUIDFromBytes(
                        StoreJson.MAPPER.writeValueAsBytes(List.of(parts, identities, plan.limits())))
                .toString();
        return new PartDefinitions(
                new PartsManifest(identity, UUID.randomUUID().toString(), plan.sourceName(), parts, plan.limits()),
                definitions);
    }

    PartDefinitions withSubmissionKey(String submissionKey) {
        return new PartDefinitions(manifest.withSubmissionKey(submissionKey), definitions);
    }

    CampaignDefinition getDefinition(int partIndex) {
        return PartKeys.attachKey(definitions.get(partIndex), manifest, partIndex);
    }
}
