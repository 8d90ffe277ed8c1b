# An inherited `sleep` took no virtual time

Found by an independent model tester.

**How it showed.** `sleep(200)` in a subclass of `Thread` slept in real time, so a backoff that exceeded the caller's timeout passed.

**Cause.** The compiler names the subclass as the owner of the call, and `ClassRewriter` matched only the owner `Thread`.

**Fix.** For a static call with a signature of `Thread.sleep`, the rewriter reads the class files of the owner and its superclasses. A subclass's own `sleep` is still called.

**Test.** `EscapesTest.inheritedSleepIsVirtualUnlessASubclassHidesIt`.
