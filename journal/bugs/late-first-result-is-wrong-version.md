# A first result after the end was acknowledged as wrong-version

- **Found by** a model reviewer, from the code.
- **Symptom:** after a cancellation before any result, the late result of a correct worker got `wrong-version` in place of `discarded`.
- **Cause:** its version was compared with the empty one of a campaign that had pinned none.
- **Fix:** only a pinned version is compared.
- **Test:** `ReportAcceptanceTest.aFirstResultThatArrivesAfterACancellationIsDiscarded`.
- **Cost:** none.
