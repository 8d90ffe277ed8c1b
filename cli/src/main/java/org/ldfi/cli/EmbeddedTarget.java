package org.ldfi.cli;

import java.nio.file.Path;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.TargetProvider;
import org.ldfi.campaign.proto.CampaignStatus;
import org.ldfi.model.InputException;
import org.ldfi.targets.TargetFactory;
import org.ldfi.targets.TargetSpec;

/** The target of an embedded campaign. {@code run} calls the methods in the order of their declaration. */
interface EmbeddedTarget extends AutoCloseable {
    /** @param baselinePath null for no baseline */
    CampaignPlan createPlan(@Nullable Path baselinePath);

    /** Moves the stored results of another build aside, and lets the reports use this target. */
    default void prepareOutput(CampaignOutput output) {}

    /** Returns a further line for the notice of an interruption, or the empty string. */
    default String describeResumeCondition() {
        return "";
    }

    /** Returns the targets for the workers of the log in {@code stateDirectory}, which is not open yet. */
    TargetProvider createProvider(Path stateDirectory);

    /** Returns the status to export for a part that has ended with {@code status}. */
    default CampaignStatus prepareExport(CampaignStatus status) {
        return status;
    }

    @Override
    default void close() {}

    /** The emulators of the parts of a mesh, which start no process. */
    record Emulators(Function<@Nullable Path, CampaignPlan> planner) implements EmbeddedTarget {
        @Override
        public CampaignPlan createPlan(@Nullable Path baselinePath) {
            return planner.apply(baselinePath);
        }

        @Override
        public TargetProvider createProvider(Path stateDirectory) {
            return target -> {
                TargetSpec spec = TargetSpec.fromJson(target.getSpecification());
                if (spec.runsCommands()) {
                    throw new InputException(stateDirectory + ": the log holds a target other than a mesh");
                }
                TargetFactory factory = spec.createFactory();
                return new LocalTargets(factory, factory::openTarget);
            };
        }
    }
}
