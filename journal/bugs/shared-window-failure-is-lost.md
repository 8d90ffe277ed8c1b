# A restart of the worker lost a check that had failed in a shared window (partly open)

Found by an independent model tester.

**How it showed.** A stateless system lost an order once. Its worker got SIGTERM 2 s later, and the campaign passed; without that it is flaky.

**Cause.** The failure was logged only after five repeats of the window.

**Fix.** It is logged at once as a suspicion, which counts as a failure of its set unless the repeats of such a window run to their end. An exit or a failed
later request in a shared window is still logged only after the repeats: it names no set, and a suspicion of up to 64 would leave the correct ones flaky.

**Test.** `RetainedEvidenceIT.aCheckThatFailsInASharedWindowOutlastsAnInterruption`. `anExitInASharedWindowOutlastsAnInterruption` is expected to fail.

**Cost.** An interruption of those repeats can leave a set flaky that they would have cleared.
