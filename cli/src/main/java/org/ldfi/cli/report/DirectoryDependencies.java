package org.ldfi.cli.report;

import java.io.PrintWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.ldfi.mesh.Mesh;
import org.ldfi.model.InputException;
import org.ldfi.report.dependency.FlowDependencies;
import org.ldfi.report.dependency.StoredDependencies;
import org.ldfi.report.owner.OwnerView;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.StopReason;
import org.ldfi.report.trace.TargetModel;
import org.ldfi.solver.SearchOptions;
import org.ldfi.targets.TargetSpec;

/**
 * Gives the dependencies of the flows of one campaign: measured on a mesh, and otherwise derived from the failing sets. It measures
 * a flow once for all its parts.
 */
final class DirectoryDependencies {
    /** Keeps the runs for a report to about a second of processor time. */
    private static final long MAX_QUICK_SPAN_COUNT = 3_000_000;

    /** Above this, which takes a few minutes of processor time, the faults run on a sample of the requests. */
    private static final long MAX_EXHAUSTIVE_SPAN_COUNT = 500_000_000;

    private static final int MIN_SAMPLED_GROUP_COUNT = 16;

    private static final String DERIVED = "These rows come from the campaign's failing sets";

    private final Map<Optional<Mesh.Flow>, Optional<FlowDependencies>> measurementsByFlow = new HashMap<>();
    private final @Nullable PrintWriter err;
    private final long maxSpanCount;

    private DirectoryDependencies(@Nullable PrintWriter err, long maxSpanCount) {
        this.err = err;
        this.maxSpanCount = maxSpanCount;
    }

    /** Returns a source that runs nothing on a large mesh or after an incomplete campaign. */
    static DirectoryDependencies createLimited() {
        return new DirectoryDependencies(null, MAX_QUICK_SPAN_COUNT);
    }

    /** Returns a source that measures every mesh, and announces a large one on {@code err}. */
    static DirectoryDependencies createMeasuring(PrintWriter err, boolean usesAllRequests) {
        return new DirectoryDependencies(err, usesAllRequests ? Long.MAX_VALUE : MAX_EXHAUSTIVE_SPAN_COUNT);
    }

    /** Returns the measurement for {@link #computeDependencies}, if there is one. It needs no report, and is kept for later calls. */
    synchronized Optional<FlowDependencies> findMeasurement(CampaignDirectory directory, Optional<TargetSpec> spec) {
        boolean isComplete = directory.readResult().stopReason() == StopReason.COMPLETE;
        return spec.flatMap(TargetModels::findMesh)
                .filter(mesh -> isComplete || err != null)
                .flatMap(mesh -> measurementsByFlow.computeIfAbsent(
                        Optional.ofNullable(mesh.flow()),
                        flow -> measureFlow(mesh, directory.readManifest().options())));
    }

    /** @param spec the target that {@code directory} pins */
    FlowDependencies computeDependencies(CampaignDirectory directory, Optional<TargetSpec> spec) {
        Optional<Mesh> pinnedMesh = spec.flatMap(TargetModels::findMesh);
        return findMeasurement(directory, spec)
                .orElseGet(
                        () -> StoredDependencies.deriveDependencies(
                                directory,
                                spec.map(TargetModels::createModel).orElse(TargetModel.UNKNOWN),
                                ShowCommand.readProblemFile(directory).owners().stream()
                                        .map(OwnerView::services)
                                        .flatMap(List::stream)
                                        .toList(),
                                pinnedMesh.isPresent()
                                        ? DERIVED
                                                + ". 'ldfi report DIR --dependencies' measures every service, with its attempts."
                                        : DERIVED
                                                + ", which show neither a degraded answer nor attempts. With 'outage' in --fault-kinds, a campaign tests the loss of each called service."));
    }

    private Optional<FlowDependencies> measureFlow(Mesh mesh, SearchOptions options) {
        PrintWriter progress = err;
        if (progress != null) {
            return MeshDependencies.measureDependencies(mesh, options, MAX_QUICK_SPAN_COUNT)
                    .or(() -> {
                        progress.println("Running every single fault of "
                                + (mesh.flow() == null
                                        ? "the mesh"
                                        : "flow " + mesh.flow().name()) + "; this can take minutes.");
                        progress.flush();
                        return MeshDependencies.measureDependencies(mesh, options, maxSpanCount);
                    })
                    .or(() -> Optional.of(MeshDependencies.sampleDependencies(mesh, options, MIN_SAMPLED_GROUP_COUNT)));
        }
        try {
            return MeshDependencies.measureDependencies(mesh, options, maxSpanCount);
        } catch (InputException e) {
            // A fault outside the campaign's scope exceeds a limit of the emulator. The command that the rows name
            // reports it.
            return Optional.empty();
        }
    }
}
