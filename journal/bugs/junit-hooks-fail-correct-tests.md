# The hooks of the JUnit agent failed correct tests

Found by an independent model tester. Both are regressions of the agent.

**How it showed.** A test without ldfi failed when it stubbed `LocalDate.now(any(ZoneId.class))` or mocked the construction of `Date`. In a parallel suite, a log line after
`get(timeout)` of a completed future was reported as a wait on the real clock.

**Cause.** The rewriter replaced each `now()` by `now(Clock)`, on the wrong assumption that an overload with an equal result cannot be told apart. The wait count of a timed call
was compared only at the handler's next step, so it included the wait for an appender's lock.

**Fix.** Each call keeps its overload, and only a simulation replaces the result. The wait count is compared when the call returns, and a completed future is not checked.

**Test.** `EscapesTest.mocksOfTheTimeSeeTheOriginalOverloadsOutsideASimulation`, `.laterWaitOfALoggerIsNotAttributedToATimedCall`.

Both mechanisms were later replaced by [hooks inside the JDK](junit-real-clock-escapes.md).
