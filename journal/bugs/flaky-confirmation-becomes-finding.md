# A flaky confirmation confirmed a `missing-evidence` finding

Found by an independent model tester.

**How it showed.** A set was listed both as a finding and as flaky, and did not replay.

**Cause.** A flaky answer has the outcome `missing-evidence`, and only the outcomes of two real runs were compared.

**Fix.** A repeated run that is itself flaky makes its set flaky, which removes it from the findings.

**Test.** `SearchTest.aFlakyAnswerConfirmsNoFinding`.

**Cost.** None.
