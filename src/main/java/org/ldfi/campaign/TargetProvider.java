package org.ldfi.campaign;

import org.ldfi.campaign.proto.TargetSpec;
import org.ldfi.model.Target;
import org.ldfi.model.TargetException;

/** Gives a worker the targets that campaigns name. It is thread-safe. */
@FunctionalInterface
public interface TargetProvider {
    /**
     * Prepares a campaign's target once for each worker, for example by parsing the mesh and checking its digest.
     *
     * @throws TargetException if this worker cannot run {@code spec}; this never counts against an experiment
     */
    Factory loadTarget(TargetSpec spec) throws TargetException;

    /** Creates instances of one target. It is thread-safe. */
    @FunctionalInterface
    interface Factory {
        /** Returns an instance that has run nothing. The caller closes it. */
        Target openTarget() throws TargetException;
    }
}
