package org.ldfi.cli;

import java.util.Map;
import java.util.UUID;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.PinnedTarget;
import org.ldfi.report.store.CampaignManifest;
import org.ldfi.report.store.PartKey;
import org.ldfi.solver.RequestTable;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.proto.SearchOptionsMessage;
import org.ldfi.targets.TargetSpec;

/** Derives an output directory's manifest from a campaign definition. */
final class Manifests {
    private static final String FLOW_LABEL = "flow";
    private static final String SCOPE_LABEL = "scope";

    private Manifests() {}

    /** Returns the manifest of a definition that carries its target. */
    static CampaignManifest createManifest(CampaignDefinition definition) {
        return createManifest(definition, definition.getTarget().getSpecification());
    }

    /** Returns a manifest that pins {@code specification}, which is empty if this client cannot read it. */
    static CampaignManifest createManifest(CampaignDefinition definition, String specification) {
        PinnedTarget target = definition.getTarget();
        SearchOptions options = SolverCodec.decodeOptions(definition.getSearchOptions());
        Map<String, String> labels = definition.getLabelsMap();
        String scope = labels.get(SCOPE_LABEL);
        return new CampaignManifest(
                computeIdentity(definition),
                definition.getSubmissionKey(),
                target.getName(),
                specification,
                options,
                scope == null
                        ? null
                        : new PartKey(
                                labels.get(FLOW_LABEL), scope, options.filter().given()));
    }

    /** Returns {@code definition} with the labels from which {@link #createManifest} derives the part's key. */
    static CampaignDefinition attachPartKey(CampaignDefinition definition, PartKey key) {
        CampaignDefinition.Builder builder = definition.toBuilder().putLabels(SCOPE_LABEL, key.scope());
        return (key.flow() == null ? builder : builder.putLabels(FLOW_LABEL, key.flow())).build();
    }

    /** Returns whether the target's digest covers its behaviour, as a mesh's does and a command's does not. */
    static boolean isPinnedByContent(String specification) {
        return !specification.isEmpty() && !TargetSpec.fromJson(specification).runsCommands();
    }

    /** Leaves out what a resumed run may change: budgets, the worker count, the warm start and a mesh's file name. */
    static String computeIdentity(CampaignDefinition definition) {
        PinnedTarget target = definition.getTarget();
        CampaignDefinition.Builder identity = CampaignDefinition.newBuilder()
                .setExperimentDelayMs(definition.getExperimentDelayMs())
                .setSearchOptions(expandRequests(definition.getSearchOptions())
                        .clearWorkerCount()
                        .clearWarmStart()
                        .clearWarmProbes()
                        .clearWarmLineage()
                        .clearAuditBudgetMs());
        if (isPinnedByContent(target.getSpecification())) {
            identity.getTargetBuilder().setDigest(target.getDigest());
        } else {
            identity.setTarget(target.toBuilder().clearVersion());
        }
        return UUID.nameUUIDFromBytes(identity.build().toByteArray()).toString();
    }

    /** Output directories store the identity, so it digests the requests as the first format encoded them. */
    private static SearchOptionsMessage.Builder expandRequests(SearchOptionsMessage options) {
        SearchOptionsMessage.Builder expanded = options.toBuilder().clearRequestTable();
        RequestTable.decodeRequests(options.getRequestTable())
                .forEach(request -> expanded.addLegacyRequests(
                        SolverCodec.encodeRequest(request).toByteString()));
        return expanded;
    }
}
