# `nondeterminism` in a control run was ignored

- **Found by:** an independent model tester.
- **How it showed:** a target that reported it in its run without faults got `no-bug`.
- **Cause:** the report was taken for a broken machine, and never reached the search.
- **Fix:** it ends the campaign as `nondeterministic`, unless the worker has another version.
- **Test:** `ReportAcceptanceTest.nondeterminismInAControlRunEndsTheCampaign`.
- **Cost:** none.
