# An owner's view gave one part's share, as a final count

- **Found by:** an independent model tester of 0.6.0.
- **Symptom:** Its change named one of two calls. An incomplete campaign said `has 0 problems`. A part's page did not say that it is one, and the combined page was wider than a phone and showed INCOMPLETE like PASS.
- **Cause:** The views read the parts' files, and only the top result united a problem.
- **Fix:** They take title and change from the top result, and say `so far`. A part's page links to the whole.
- **Test:** `PartViewsTest.ownerAndProblemNameTheCallsOfEveryPart`, `.ownerOfAnIncompleteCampaignHasOnlyACountSoFar`, `ReportAudienceIT.reportOfSeveralPartsFitsAPhoneAndEachPartLinksBackToIt`.
