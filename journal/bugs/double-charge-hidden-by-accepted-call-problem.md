# A failed final check got the id of a handled call failure

- **Found by** an independent model tester.
- **Symptom:** A fallback that charged twice was covered by the acceptance of the first call's clean failure.
- **Cause:** The tracer preferred any failed child of the root to its final test.
- **Fix:** If the root has a final test, or returns `invalid`, its result joins the cause as an effect, which is a broken invariant. Blaming the test alone would merge all failures of a target that always makes it. Several final tests without an order shared one id too, and now the result tells them apart.
- **Test:** `DistinctDefectsTest.eachVerdictOfAFinalCheckIsABrokenInvariantAfterAHandledFailure`.
- **Cost:** A target that makes final tests after a clean failure gets that failure labelled as a failed check.
