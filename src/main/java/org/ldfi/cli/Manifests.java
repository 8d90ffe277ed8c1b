package org.ldfi.cli;

import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.PinnedTarget;
import org.ldfi.report.store.CampaignManifest;
import org.ldfi.solver.SolverCodec;
import org.ldfi.target.TargetSpec;

/** Derives an output directory's manifest from a campaign definition. */
final class Manifests {
    private Manifests() {}

    /** @param registeredSpec the specification of a registered target, if this client can read it */
    static CampaignManifest createManifest(CampaignDefinition definition, @Nullable TargetSpec registeredSpec) {
        PinnedTarget target = definition.getTarget();
        return new CampaignManifest(
                computeIdentity(definition),
                definition.getSubmissionKey(),
                target.getName(),
                registeredSpec == null ? target.getSpecification() : registeredSpec.toJson(),
                SolverCodec.decodeOptions(definition.getSearchOptions()));
    }

    /** Leaves out what a resumed run may change: budgets, the worker count, the warm start and a mesh's file name. */
    private static String computeIdentity(CampaignDefinition definition) {
        PinnedTarget target = definition.getTarget();
        CampaignDefinition.Builder identity = CampaignDefinition.newBuilder()
                .setExperimentDelayMs(definition.getExperimentDelayMs())
                .setSearchOptions(definition.getSearchOptions().toBuilder()
                        .clearWorkerCount()
                        .clearWarmStart());
        if (target.getSpecification().isEmpty()) {
            identity.getTargetBuilder().setName(target.getName());
        } else if (TargetSpec.fromJson(target.getSpecification()).runsCommands()) {
            identity.setTarget(target);
        } else {
            identity.getTargetBuilder().setDigest(target.getDigest());
        }
        return UUID.nameUUIDFromBytes(identity.build().toByteArray()).toString();
    }
}
