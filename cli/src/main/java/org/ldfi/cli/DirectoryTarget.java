package org.ldfi.cli;

import java.util.List;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.Fault;
import org.ldfi.model.InputException;
import org.ldfi.model.Target;
import org.ldfi.model.TargetException;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.CampaignManifest;
import org.ldfi.targets.TargetFactory;
import org.ldfi.targets.TargetSpec;

/** The target that a campaign's output directory pins. */
public final class DirectoryTarget implements Target {
    private final TargetFactory factory;
    private final Target target;

    private DirectoryTarget(TargetFactory factory) {
        this.factory = factory;
        this.target = factory.openTarget();
    }

    public static Target open(CampaignDirectory directory) {
        return new DirectoryTarget(readSpec(directory).createFactory());
    }

    /** Throws an {@link InputException} for a fault that the directory's mesh does not have. It starts no command. */
    static void checkFaults(CampaignDirectory directory, List<Fault> faults) {
        String specification = directory.readManifest().targetSpec();
        if (!specification.isEmpty() && TargetSpec.fromJson(specification) instanceof TargetSpec.MeshText mesh) {
            try (TargetFactory factory = mesh.createFactory()) {
                faults.forEach(factory::checkFault);
            }
        }
    }

    /** Throws an {@link InputException} if the campaign ran on a registered target that its client could not read. */
    public static TargetSpec readSpec(CampaignDirectory directory) {
        CampaignManifest manifest = directory.readManifest();
        if (manifest.targetSpec().isEmpty()) {
            throw new InputException(
                    directory.getPath() + ": the machine that wrote it lacked the campaign's registration of target '"
                            + manifest.targetSource()
                            + "'; name that target in this command, as MESH, --services or --target-command");
        }
        return TargetSpec.fromJson(manifest.targetSpec());
    }

    @Override
    public Evidence run(Experiment experiment) throws TargetException {
        return target.run(experiment);
    }

    @Override
    public void close() {
        try (factory) {
            target.close();
        }
    }
}
