# An accepted problem lost a finding that moved to another problem

Found by an independent model tester of 0.6.0.

**How it showed.** A check with `--max-faults 1` of an unchanged mesh exited with 1, although its only finding was pinned.

**Cause.** Entries were selected by tonight's problem ids, which depend on the other findings.

**Fix.** An entry also selects the findings in its pin.

**Test.** `AcceptCommandTest.problemKeepsItsPinnedFindingWhenThatMovesToAnotherProblem`.
