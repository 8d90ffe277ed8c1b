# A quorum whose results depend on the request hung

Found by an independent model tester.

**How it showed.** A quorum of 31 had no verdict for one fault after 120 s.

**Cause.** The family search visited 2^n combinations, and counted only those that had a common request class.

**Fix.** `RaceEvaluator` counts each branch that it visits or composes. Past 400,000 steps the family is divided, and then the bounds take over.

**Test.** `WorkLimitTest.quorumWhoseResultsDependOnTheRequestEqualsTheOracle`.

**Cost.** The steps before the limit are wasted.
