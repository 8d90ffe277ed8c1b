# A crashed handler runs its `finally` blocks (open)

- **Found by:** an independent model tester of 0.6.0.
- **Symptom:** A handler took a lease in a shared store and released it in `finally`. A real crash leaves the lease held. The simulation released it, so the test passed.
- **Cause:** A crash unwinds the handler with an `Error`, on the thread that all handlers share.
- **The attempt,** from 21dc2a72 to 24a8e7f2: In the project's classes, each exception handler for that error throws it again at once. Blocks that only release monitors, locks or the context of a thread stay as they are. A block that does more is skipped whole, so the run
  records locks and bulkhead permits, and the crash releases them. It also restores the thread's `ThreadLocal` values.
- **The first fix broke correct tests** in four ways, which an independent model tester found. Recording a value at `set` ran its initializer, and missed the variables of libraries and the stacks in them; a snapshot of the thread's
  map replaced that. Releasing any `Lock` ran a remote lock's code after the crash, so only the JDK's are released. JaCoCo's probes counted as effects. A second round found a library's wrapper of a JDK lock held, and a context map
  unrestored. A collection other than a stack may be a test's store, so it is restored only if a block was skipped. A `Semaphore` may stand for a remote pool, so it stays taken, and the messages for differing and blocked runs name the block.
  A third round found that the restore erased a callee's writes to a thread-local ledger, which hid a double charge, and that subclasses of a read lock stayed held. Both are fixed.
- **Rejected:** A thread for each handler, parked at its crash, would hold its monitors against the next handler. Failing the test at each such block would refuse every harmless one. Skipping the blocks of libraries would corrupt their
  static state for later runs.
- **Its cost and limits:** A counter that replicas share, and that `finally` decrements, now stays raised, so it belongs in `addStatefulService`. A library's block can still call a listener of the project (`MidRunCrashesTest.blockOfALibraryCallsNoListenerAfterACrash`, an expected failure). A `StampedLock` or a logging context stays set if its block does more.
- **Its tests:** In `MidRunCrashesTest`, `finallyBlockDoesNotRunAfterACrash` and those after it, and `PolicyStateTest.crashReleasesThePermitThatAFinallyBlockWouldRelease`. As a check of the bytecode, 4,454 classes of Guava, Netty, Ratis and Kotlin were
  rewritten as project code. 350 got these hooks, and none failed verification.
- **Undone.** Model testers found new wrong answers in each of four versions. In the last, a crash erased a callee's write to a thread-local object, which hid a double charge, and a callee's read kept a crashed
  caller's state, which gave a false finding. A correct test with a shared `Semaphore` failed too, which is the control of the reproduction `junit-crash-leaks-bulkhead-permit`. All handlers share one thread and one heap,
  so the simulation cannot tell whose state a block would have cleaned up.
- **Test:** `MidRunCrashesTest.finallyBlockDoesNotRunAfterACrash`, an expected failure.
