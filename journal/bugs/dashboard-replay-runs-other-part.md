# A dashboard's replay command ran the set of another part

- **Found by:** an independent model tester of 0.6.0.
- **Symptom:** The report of the part with `zone-outage:b` printed a command that replayed `zone-outage:a`.
- **Cause:** The command named the directory of the whole campaign, in which several parts have that finding id.
- **Fix:** The report is rendered in `campaign-N/parts/NAME`, where `export` puts the part.
- **Test:** `DashboardIT.campaignWithPartsHasTheVerdictOfTheWholeOnEveryPage`.
