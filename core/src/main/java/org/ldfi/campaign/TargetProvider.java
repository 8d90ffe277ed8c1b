package org.ldfi.campaign;

import java.util.Map;
import org.ldfi.campaign.proto.PinnedTarget;
import org.ldfi.model.CampaignContext;
import org.ldfi.model.Target;
import org.ldfi.model.TargetException;

/** Gives a worker the targets that campaigns name. It is thread-safe. */
@FunctionalInterface
public interface TargetProvider {
    /**
     * Prepares a campaign's target once for each worker, for example by parsing the mesh and checking its digest.
     *
     * @throws TargetException if this worker cannot run {@code target}; this never counts against an experiment
     */
    Factory loadTarget(PinnedTarget target) throws TargetException;

    /** Creates instances of one target. It is thread-safe. */
    @FunctionalInterface
    interface Factory extends AutoCloseable {
        /** Returns an instance that has run nothing. The caller closes it. */
        Target openTarget() throws TargetException;

        /** Gives the targets their {@code campaign}, before any is opened for it. */
        default void joinCampaign(CampaignContext campaign) {}

        /**
         * Returns checksums, by name, of the build that has just run an experiment.
         *
         * @param isUnversioned whether the experiment has shown that the target reports no version
         * @throws org.ldfi.model.BuildChangedException if this factory's earlier experiments ran on another build
         */
        default Map<String, String> checkBuild(boolean isUnversioned) {
            return Map.of();
        }

        /** Returns whether the answers so far need {@link #verifyAnswers}. */
        default boolean needsVerification() {
            return false;
        }

        /** Returns whether the answers also count if the campaign or this process ends before {@link #verifyAnswers}. */
        default boolean isVerificationOptional() {
            return false;
        }

        /**
         * Checks the answers so far, while no experiment runs. If they are invalid, a discovery starts the search again. Unless that is
         * optional, it includes the answers of this worker's earlier factories and processes, which must have logged them.
         */
        default void verifyAnswers() throws TargetException {}

        @Override
        default void close() {}
    }
}
