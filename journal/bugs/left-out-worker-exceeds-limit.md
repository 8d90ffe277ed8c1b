# A limit that only a left-out worker exceeded ended the campaign

- **Found by:** an independent model tester.
- **How it showed:** by reading the code.
- **Cause:** a failed attempt has no version, so it passed the checks of its worker.
- **Fix:** it is refused while that worker has a problem and another member has none. A worker's very first report still ends the campaign,
  which can be resumed.
- **Test:** `ReportAcceptanceTest.aLimitThatOnlyALeftOutWorkerExceedsEndsNoCampaign`.
- **Cost:** none.
