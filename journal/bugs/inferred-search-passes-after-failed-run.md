# The inferred search passed after a real experiment had failed

Found by an independent model tester.

**How it showed.** One failure, lost span or report of nondeterminism under a single fault gave only a notice.

**Cause.** An audit runs as a probe, and every answered probe is a pass. The whole-run search then took its own result for the first.

**Fix.** A result carries the judgement of such a run, and `DeterminismCheck` compares it with every other run of that experiment.

**Test.** `ChangingTargetTest.anAnswerThatDoesNotPassPreventsTheVerdictOfTheInferredSearch`.

**Cost.** The search keeps a judgement for each audited set of up to k faults.
