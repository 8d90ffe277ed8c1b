# The pages of a campaign with parts misled in a browser

- **Found by:** an independent model tester of 0.6.0.
- **Symptom:** The report of the whole was 578 px wide on a phone of 390, showed INCOMPLETE like PASS, and ignored an unknown `#owner-NAME`.
  A part's report had no link to it. Without a leader, the dashboard dropped its lists, and a report gave a bare 503 after 21 s.
- **Cause:** That report had a few lines of style and no script. The dashboard waited for a leader although its overview knew of none.
- **Fix:** Tables become lists on a phone, the headline has a coloured bar, and an unknown owner gets a notice. A part links to the
  whole. The dashboard says why its lists are missing, and answers at once with a page.
- **Test:** `ReportAudienceIT.reportOfSeveralPartsFitsAPhoneAndEachPartLinksBackToIt`,
  `DashboardIT.pageFollowsTheHealthTheQueuesAndTheReports`.
