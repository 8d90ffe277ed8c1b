# A disagreeing copy on real services was acknowledged as `counted`

- **Found by:** an independent model tester.
- **How it showed:** by reading the code: one task could get that disposition twice.
- **Cause:** only a copy that ended the campaign was a `conflict`.
- **Fix:** every saved copy is one.
- **Test:** `ReportAcceptanceTest.aCopyThatMakesASetFlakyIsAcknowledgedAsAConflict`.
- **Cost:** none.
