package org.ldfi.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.LongSupplier;
import org.ldfi.campaign.CampaignClient;
import org.ldfi.campaign.TargetProvider;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.PinnedTarget;
import org.ldfi.cluster.embedded.EmbeddedCluster;
import org.ldfi.files.SyncedFiles;
import org.ldfi.model.Experiment;
import org.ldfi.report.compare.Comparison.Rerun;
import org.ldfi.report.compare.Rerunner;
import org.ldfi.report.compare.TraceRerunner;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.CampaignManifest;
import org.ldfi.report.trace.TraceSource;
import org.ldfi.solver.SolverCodec;

/** Reruns and searches on this machine, for the campaign in {@code directory}. A search is a temporary embedded campaign. */
public record LocalRerunner(CampaignDirectory directory, TraceSource source, LongSupplier remainingMs, PrintWriter err)
        implements Rerunner {
    @Override
    public List<Rerun> rerunExperiments(List<Experiment> experiments) {
        return new TraceRerunner(source, directory.readResult().scope().targetVersion()).rerunExperiments(experiments);
    }

    @Override
    public List<Rerun> searchScopes(List<Experiment> experiments) {
        TargetProvider.Factory targets = source.targets();
        if (targets == null) {
            return List.of();
        }
        CampaignManifest manifest = directory.readManifest();
        CampaignDefinition definition = CampaignDefinition.newBuilder()
                .setTarget(PinnedTarget.newBuilder()
                        .setName(manifest.targetSource())
                        .setSpecification(manifest.targetSpec())
                        .setIsSelfContained(source.isEmulated()))
                .setSearchOptions(SolverCodec.encodeOptions(manifest.options()))
                .build();
        try {
            Path stateDirectory = Files.createTempDirectory("ldfi-rerun");
            try (EmbeddedCluster cluster =
                    EmbeddedCluster.open(stateDirectory, source.concurrency(), pinnedTarget -> targets)) {
                return new ClusterRerunner(
                                new CampaignClient(cluster.getClient()),
                                definition,
                                directory.readResult().scope().targetVersion(),
                                remainingMs,
                                err)
                        .searchScopes(experiments);
            } finally {
                SyncedFiles.deleteTree(stateDirectory);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
