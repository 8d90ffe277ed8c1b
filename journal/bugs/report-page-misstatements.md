# report.html misstated shares, counts and links

- **Found by** an independent model tester.
- **Symptom:** A lower bound read as an exact share. The count of ongoing findings left out accepted ones. A link to a resolved problem said that it was not in the report, and that notice stayed after Back.
- **Cause:** The page and summary.md formatted shares without their bound; the page had its own count, and knew no problem of an earlier finding.
- **Fix:** One function formats shares. The page counts as the terminal does, links a problem to its earlier finding, and removes the notice at each navigation.
- **Test:** `UnknownAnswersTest.shareOfAnIncompleteCampaignIsALowerBound`, `ReportVariantsIT`.
- **Cost:** None.
