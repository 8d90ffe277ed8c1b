package org.ldfi.cli.report;

import java.util.function.Function;
import org.ldfi.cli.LocalTargets;
import org.ldfi.importer.MeshAssumptions;
import org.ldfi.model.InputException;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.trace.TraceSource;
import org.ldfi.targets.TargetFactory;
import org.ldfi.targets.TargetSpec;

/** Opens the target that an output directory pins as a source of traces. */
final class DirectoryTraces {
    private static final int MAX_CONCURRENCY = 8;

    private DirectoryTraces() {}

    /** Applies {@code action} to the source. Only a mesh is opened; any other target gives a source that says why it has no traces. */
    static <T> T useSource(CampaignDirectory directory, Function<TraceSource, T> action) {
        String encodedSpec = directory.readManifest().targetSpec();
        if (encodedSpec.isEmpty()) {
            return action.apply(
                    TraceSource.ofUnavailableTarget(
                            "this machine lacked the target's registration; name the target in 'ldfi report' or 'ldfi replay'"));
        }
        TargetSpec spec = TargetSpec.fromJson(encodedSpec);
        if (spec.runsCommands()) {
            return action.apply(TraceSource.ofUnavailableTarget(
                    "the target was not started again; 'ldfi report' starts it if you name it"));
        }
        return useSource(directory, spec, action);
    }

    /** Applies {@code action} to a source that runs {@code spec}, in place of the target that the directory pins. */
    static <T> T useSource(CampaignDirectory directory, TargetSpec spec, Function<TraceSource, T> action) {
        TargetFactory factory;
        try {
            factory = spec.createFactory();
        } catch (InputException e) {
            return action.apply(TraceSource.ofUnavailableTarget("the target does not start (" + e.getMessage() + ")"));
        }
        try (factory) {
            factory.adoptLimits(directory.readResult().limits());
            TraceSource source = createSource(directory, factory, !spec.runsCommands())
                    .withModelCalls(() -> MeshCalls.listCalls(
                            spec, directory.readManifest().options().requests()));
            return action.apply(
                    spec instanceof TargetSpec.MeshText mesh
                            ? source.withAssumptions(new MeshAssumptions(mesh.text())::listAssumptions)
                            : source);
        }
    }

    static TraceSource createSource(CampaignDirectory directory, TargetFactory factory, boolean isEmulated) {
        // The campaign's worker count is the load that the user allowed on the target.
        int workerCount = directory.readManifest().options().workerCount();
        int concurrency = Math.min(
                Math.min(workerCount, MAX_CONCURRENCY),
                factory.getMaxConcurrency().orElse(MAX_CONCURRENCY));
        return TraceSource.ofTargets(
                new LocalTargets(factory, factory::openTarget), Math.max(1, concurrency), isEmulated);
    }
}
