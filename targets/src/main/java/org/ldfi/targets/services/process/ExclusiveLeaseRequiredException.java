package org.ldfi.targets.services.process;

import org.jspecify.annotations.Nullable;
import org.ldfi.targets.services.history.Failure;
import org.ldfi.targets.services.history.ResumeFailure;

/** The run cannot be judged as it is, and must start again with an exclusive lease. */
public final class ExclusiveLeaseRequiredException extends Exception {
    private static final long serialVersionUID = 1L;

    /** Set if a failure has ended the run. */
    public final transient @Nullable ResumeFailure resumeFailure;

    /** Set if a process has exited that served faults, while the copy was shared. */
    public final transient @Nullable Failure sharedExit;

    public ExclusiveLeaseRequiredException() {
        this(null);
    }

    public ExclusiveLeaseRequiredException(@Nullable ResumeFailure resumeFailure) {
        this(resumeFailure, null);
    }

    public ExclusiveLeaseRequiredException(@Nullable ResumeFailure resumeFailure, @Nullable Failure sharedExit) {
        this.resumeFailure = resumeFailure;
        this.sharedExit = sharedExit;
    }
}
