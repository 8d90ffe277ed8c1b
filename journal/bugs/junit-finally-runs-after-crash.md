# A crashed handler ran its `finally` blocks

- **Found by:** an independent model tester of 0.6.0.
- **Symptom:** A handler took a lease in a shared store and released it in `finally`. A real crash leaves the lease held. The simulation released it, so the test passed.
- **Cause:** A crash unwinds the handler with an `Error`, on the thread that all handlers share.
- **Fix:** In the project's classes, each exception handler for that error throws it again at once. Blocks that only release monitors, locks or the context of a thread stay as they are. A block that does more is skipped whole, so the run
  records locks, bulkhead permits and `ThreadLocal` values, and the crash releases them.
- **Rejected:** A thread for each handler, parked at its crash, would hold its monitors against the next handler. Failing the test at each such block would refuse every harmless one. Skipping the blocks of libraries would corrupt their
  static state for later runs.
- **Cost and limits:** A counter that replicas share, and that `finally` decrements, now stays raised, so it belongs in `addStatefulService`. A library's block can still call a listener of the project (`MidRunCrashesTest.blockOfALibraryCallsNoListenerAfterACrash`, an expected failure). A `StampedLock` or a logging context stays set if its block does more.
- **Test:** In `MidRunCrashesTest`, `finallyBlockDoesNotRunAfterACrash` and the four after it, and `PolicyStateTest.crashReleasesThePermitThatAFinallyBlockWouldRelease`. As a check of the bytecode, 4,454 classes of Guava, Netty, Ratis and Kotlin were
  rewritten as project code. 350 got these hooks, and none failed verification.
