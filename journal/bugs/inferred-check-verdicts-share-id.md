# Verdicts of a final check shared an id in the inferred search

Found by an independent model tester.

**How it showed.** A check read three counters and then decided. An accepted "duplicate email" covered a new "charged twice", and both blamed the third counter.

**Cause.** `Causes.findCause` took the last test, and ignored the verdict.

**Fix.** It uses the rule of the whole-run search: after several tests, the cause is the counter that the verdict names, or else the verdict.

**Test.** `AcceptanceScopeTest.acceptedVerdictOfAFinalCheckDoesNotCoverAnotherAfterTheSameLastTest`.

**Cost.** Such findings get new ids, with the old one as a former id.
