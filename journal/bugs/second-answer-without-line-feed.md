# A second answer without a line feed was dropped

**Found by** an independent model tester, as a lead. It was then reproduced with `ldfi run`.

**How it showed.** A target command answered "pass", and then "fail" without a line feed. The campaign passed, whether the process exited, went on to the next experiment, or ignored the end of its input.

**Cause.** Only whole lines were parsed. The bytes before the end of the output were discarded, and with the next answer they made one malformed line, after which a new process passed the experiment.

**Fix.** `AnswerReader` also checks the answers at the start of a malformed line, of an unterminated last line, and of a line that an idle process has begun. Those bytes still answer no experiment.

**Test.** `TargetEvidenceTest.secondAnswerWithoutALineFeedLeavesNoVerdict`.
