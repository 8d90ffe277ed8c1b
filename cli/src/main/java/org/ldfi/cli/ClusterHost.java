package org.ldfi.cli;

import java.io.PrintWriter;
import org.ldfi.campaign.CampaignClient;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.report.store.CampaignManifest;
import org.ldfi.report.store.UnfinishedRun;
import org.ldfi.targets.TargetSpec;

/** The coordinators of a cluster. */
record ClusterHost(ClusterConnection cluster) implements CampaignHost {
    @Override
    public CampaignClient getClient() {
        return cluster.getClient();
    }

    @Override
    public boolean isShared() {
        return true;
    }

    @Override
    public boolean canRecover() {
        return !cluster.hasEpochChanged();
    }

    @Override
    public UnfinishedRun describeRun() {
        return UnfinishedRun.ofCluster(cluster.getDirectory());
    }

    @Override
    public CampaignManifest createManifest(CampaignDefinition definition) {
        return cluster.createManifest(definition);
    }

    /**
     * Lets the reports of an undivided campaign rerun on the workers, and take traces from this machine's registration of its target.
     * The parts of a divided one are meshes, which rerun on this machine and leave the cluster's capacity to the other parts.
     */
    void prepareReports(CampaignOutput output, CampaignDefinition definition, RunDeadline deadline, PrintWriter err) {
        output.findUndividedWriter().ifPresent(writer -> {
            output.setRerunnerAdapter(ClusterRerunner.createAdapter(getClient(), definition, writer, deadline, err));
            String specification = createManifest(definition).targetSpec();
            // A specification that the definition carries comes from any client, and must start no command.
            if (definition.getTarget().getSpecification().isEmpty() && !specification.isEmpty()) {
                output.getOptions(0).attachTarget(TargetSpec.fromJson(specification));
            }
        });
    }
}
