# The ninth command of one name got no fault

- **Found by** an independent model tester.
- **How it showed.** PASS with a warning, for a shop whose ninth `SET` is unguarded.
- **Cause.** A limit of eight attempts for each name, and of one for commands that overlap or have no name.
- **Fix.** All are numbered in the order of their arrival. The limits and the learning of overlaps are deleted. See [the design](../every-message-gets-faults.md).
- **Test.** `CommandCoverageTest.everyCommandOfALoopIsAnAttempt` and `eachTurnOfAnUnknownProtocolIsAnAttempt`.
- **Cost.** A loop of n commands has 3n default points, as a loop of HTTP calls has. A defect in one of several racing commands can end as flaky in place of a finding.
