# The dashboard passed a campaign whose other parts failed

- **Found by:** an independent model tester of 0.6.0.
- **Symptom:** The list, the page and the report of campaign N said `no-bug` and PASS, while `status N` said `bugs-found`.
- **Cause:** The dashboard read one part, and only `status`, `wait` and `export` looked for the others.
- **Fix:** It lists groups, and takes every headline from `GroupResult`, also that of a part's report.
- **Test:** `DashboardIT.campaignWithPartsHasTheVerdictOfTheWholeOnEveryPage`.
