package org.ldfi.cli;

import java.util.UUID;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.PinnedTarget;
import org.ldfi.report.store.CampaignManifest;
import org.ldfi.solver.RequestTable;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.proto.SearchOptionsMessage;
import org.ldfi.targets.TargetSpec;

/** Derives an output directory's manifest from a campaign definition. */
final class Manifests {
    private Manifests() {}

    /** Returns a manifest that pins {@code specification}, which is empty if this client cannot read it. */
    static CampaignManifest createManifest(CampaignDefinition definition, String specification) {
        PinnedTarget target = definition.getTarget();
        return new CampaignManifest(
                computeIdentity(definition),
                definition.getSubmissionKey(),
                target.getName(),
                specification,
                SolverCodec.decodeOptions(definition.getSearchOptions()));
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
