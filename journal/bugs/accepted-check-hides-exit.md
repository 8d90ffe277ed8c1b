# An accepted failed check hides a later exit or outage (open)

Found by an independent model tester.

**How it showed.** The same faults now also ended a process, and the night exited with 0. 0.3.0 reported the exit.

**Cause.** A failed check decides its set, and `FailedResponseWatch.needsWatch` gives it no window.

**Fix.** **Open**, and not tried. That window needs a run whose check has passed.

**Test.** `CombinedFailuresIT.anExitAfterAFailedCheckIsReported` is the expected failure.
