# Clocks and threads escaped a simulation, and correct tests were refused

Found by an independent model tester.

**How it showed.** `Clock.tick`, a static `Clock.offset`, `Date::new`, `new GregorianCalendar()` and `assertTimeout` read the real time, so an exhausted retry budget passed. A static `POOL::execute`
and Guava's parallel streams used other threads unseen. `ExecutorCompletionService(Runnable::run)`, a mocked pool and `parkNanos(blocker, n)` failed correct tests.

**Cause.** The hooks were at call sites outside the JDK, and guessed a call's effect from its name.

**Fix.** They are [inside the JDK](../simulation-instrumentation.md#hooks-inside-the-jdk-after-all), where the effect happens. Assertions and mocks use the virtual clock too.

**Test.** `EscapesTest.eachSleepAdvancesEachClock`, `.timeoutOfAnAssertionIsVirtual`, `.workOnAnotherThreadIsRefusedEvenIfTheErrorIsCaught`, `.executorsThatUseNoThreadAreSimulated`.

**Cost.** In the whole test JVM, each timed park, task submission and read of `java.time` tests a thread-local variable. `new Timer()` in a handler is refused, since it starts a thread.
