package org.ldfi.cli;

import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.Target;
import org.ldfi.model.TargetException;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.target.TargetFactory;
import org.ldfi.target.TargetSpec;

/** The target that a campaign's output directory pins. */
public final class DirectoryTarget implements Target {
    private final TargetFactory factory;
    private final Target target;

    private DirectoryTarget(TargetFactory factory) {
        this.factory = factory;
        this.target = factory.openTarget();
    }

    public static Target open(CampaignDirectory directory) {
        return new DirectoryTarget(
                TargetSpec.fromJson(directory.readManifest().targetSpec()).createFactory());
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
