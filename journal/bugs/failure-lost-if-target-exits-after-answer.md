# An answered failure was lost if the target then exited

Found by an independent model tester.

**How it showed.** Exit code 2, and the false message that the target cannot run without faults.

**Cause.** The control run went to the same process.

**Fix.** A control run without an answer is repeated in a new process.

**Test.** `ChangingTargetTest.anExitUnderAFaultGivesAFinding`.

**Cost.** One more start in that case.
