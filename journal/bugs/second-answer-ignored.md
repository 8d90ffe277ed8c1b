# A second answer that said "fail" was discarded

Found by an independent model tester of 0.6.0.

**How it showed.** A target answered `pass` when its client returned, and `fail` after its check of the ledger. The campaign passed, with no word about it.

**Cause.** The extra line was read as the answer to the next experiment, which then passed in a new process. After the last experiment of a process, nothing read it at all.

**Fix.** An answer for an earlier id that is no copy opens the gap `second-answer`. A process's input is closed and its output read to the end before it is stopped, and
before the verdict. The latter uses the verification of real services, but is optional, so a cancelled campaign keeps its complete sizes. Any failure of a target
that a new process clears gives a notice.

**Rejected.** One more experiment in each process as a barrier: that is a round of 36 s. Reading only at the next experiment: with many workers, most experiments of a small
campaign are the last of their process.

**Test.** `TargetEvidenceTest.secondAnswerThatDisagreesLeavesNoVerdict`, `.copyOfAnAnswerChangesNoVerdictAndIsNamed`.

**Cost.** One more log entry for each worker before the verdict, and a second for each stop of a process that ignores the end of its input. An answer that comes later than
that, or on a worker that is killed first, is not seen.

**The first fix was incomplete.** A stray line between the two answers made the target forget the first, so the second was discarded again. The last answer now outlives such a
line (`TargetEvidenceTest.strayLineHidesNoSecondAnswer`).

**The second fix was incomplete.** An idle process was read only at its next experiment, so a second answer was lost at Ctrl-C, and the resumed campaign passed. `AnswerReader` now
reads each line when it is written (`ExternalTargetIT.secondAnswerOfAnIdleProcessIsLoggedAtOnce`). That costs one thread for each process; 13,620 experiments on 2 workers took 6.1 to 6.7 s before and 5.9 to 6.9 s after, in three alternating runs. Reading at the shutdown was rejected on paper,
because it would not cover a kill. An answer that the target has yet to write when ldfi is interrupted is not seen.
