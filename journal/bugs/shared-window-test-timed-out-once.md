# A test of a shared window timed out once under load (open)

**Found by** a model, which ran `RetainedEvidenceIT` on two cores beside a busy loop and a build.

**How it showed.** In one of two runs of the class, `anExitInASharedWindowOutlastsAnInterruption` waited 2 minutes for the check that it interrupts.

**Cause.** Unknown. The test discarded the result of its experiment, so it does not show whether that ended early or hung. It passed 15 times on idle cores, 15 times beside ten busy loops, and 60 times with pauses of its JVM.
Each of the 59 traces that were counted had the same four checks under faults.

**Change.** The wait now fails at once, with the judgement or the exception, if the experiment ends before its interruption.
