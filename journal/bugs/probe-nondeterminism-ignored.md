# `nondeterminism` in a probe's answer was ignored

Found by an independent model tester.

**How it showed.** The campaign passed although 97 answers had the field.

**Cause.** `ExternalTarget.runProbe` kept only the traces.

**Fix.** The answer's `nondeterminism` and `version` reach the probe's judgement.

**Test.** `ChangingTargetTest.anAnswerThatDoesNotPassPreventsTheVerdictOfTheInferredSearch`.

**Cost.** None.

**What failed.** Copying the field to every trace made the control run fail, so the machine was blamed and the report discarded.
