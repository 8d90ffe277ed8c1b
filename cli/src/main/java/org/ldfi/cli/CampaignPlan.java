package org.ldfi.cli;

import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.GroupDefinition;
import org.ldfi.model.ScopeLimit;
import org.ldfi.report.store.CampaignManifest;
import org.ldfi.report.store.PartKey;
import org.ldfi.report.store.PartsManifest;
import org.ldfi.report.store.PartsManifest.Part;
import org.ldfi.report.store.StoreJson;

/**
 * What a command submits: one or more parts. A new plan has a random submission key.
 *
 * @param isDivided whether the output directory and the log list the parts, even if there is only one
 * @param definitions one for each part of {@code manifest}
 */
record CampaignPlan(PartsManifest manifest, boolean isDivided, List<CampaignDefinition> definitions) {
    static CampaignPlan createUndivided(PartKey key, CampaignDefinition definition) {
        return new CampaignPlan(
                new PartsManifest(
                        Manifests.computeIdentity(definition),
                        definition.getSubmissionKey(),
                        definition.getTarget().getName(),
                        List.of(new Part("campaign", key.flow(), null, key.scope(), key.given())),
                        List.of()),
                false,
                List.of(Manifests.attachPartKey(definition, key)));
    }

    static CampaignPlan createDivided(PartPlan plan, Function<PartPlan.Search, CampaignDefinition> definer) {
        List<CampaignDefinition> definitions = plan.searches().stream()
                .map(search -> Manifests.attachPartKey(
                        definer.apply(search), search.part().toKey()))
                .toList();
        List<Part> parts = plan.searches().stream().map(PartPlan.Search::part).toList();
        return new CampaignPlan(
                new PartsManifest(
                        computeIdentity(parts, definitions, plan.limits()),
                        UUID.randomUUID().toString(),
                        plan.sourceName(),
                        parts,
                        plan.limits()),
                true,
                definitions);
    }

    private static String computeIdentity(
            List<Part> parts, List<CampaignDefinition> definitions, List<ScopeLimit> limits) {
        List<String> identities =
                definitions.stream().map(Manifests::computeIdentity).toList();
        return UUID.nameUUIDFromBytes(StoreJson.MAPPER.writeValueAsBytes(List.of(parts, identities, limits)))
                .toString();
    }

    /**
     * Returns {@code stored} with this plan's limits if it has the same parts, and otherwise this plan's manifest. The limits decide no
     * result, and their wording differs between releases.
     */
    PartsManifest adoptManifest(PartsManifest stored) {
        return computeIdentity(manifest.parts(), definitions, stored.listIdentityLimits())
                        .equals(stored.identity())
                ? stored.withLimits(manifest.limits())
                : manifest;
    }

    /** Returns the plan with a result of {@link #adoptManifest}. */
    CampaignPlan withManifest(PartsManifest newManifest) {
        return new CampaignPlan(newManifest, isDivided, definitions);
    }

    CampaignPlan withSubmissionKey(String submissionKey) {
        return new CampaignPlan(
                manifest.withSubmissionKey(submissionKey),
                isDivided,
                definitions.stream()
                        .map(definition -> definition.toBuilder()
                                .setSubmissionKey(submissionKey)
                                .build())
                        .toList());
    }

    GroupDefinition toGroupDefinition() {
        return isDivided
                ? GroupManifests.toDefinition(manifest)
                : GroupDefinition.newBuilder()
                        .setKey(manifest.submissionKey())
                        .setPartCount(1)
                        .build();
    }

    /** @param manifestFactory gives the manifest of a part's directory */
    OutputLayout createLayout(Path path, Function<CampaignDefinition, CampaignManifest> manifestFactory) {
        return isDivided
                ? new DividedLayout(path, manifest, this::adoptManifest)
                : new UndividedLayout(path, manifestFactory.apply(definitions.get(0)));
    }
}
