# `replay` took a bound that was exceeded by another amount for a fix

**Found by** an independent model tester of 0.6.0, from reading. It was then reproduced.

**How it showed.** A finding had an entry latency of 303 ms against a bound of 100 ms. On a changed mesh it took 203 ms, and `replay` printed NOT REPRODUCED.

**Cause.** It compared the reasons, which hold the amount.

**Fix.** On another target in virtual time, a failure with the finding's id reproduces it too.

**Test.** `RunCommandTest.boundThatIsExceededByAnotherAmountStillReproducesTheFinding`.
