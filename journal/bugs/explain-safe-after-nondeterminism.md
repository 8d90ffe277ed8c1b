# `explain` called a set safe after nondeterminism

- **Found by** an independent model tester.
- **Symptom:** It exited with 0 from the predictions of a void campaign.
- **Cause:** It did not read the stop reason.
- **Fix:** The answer is unknown after `nondeterministic` and `mixed-versions`; also for a flaky set, an unconfirmed pass on services, and lineage that the search abandoned.
- **Test:** `UnknownAnswersTest.nondeterministicCampaignCallsNoSetSafe`.
- **Cost:** None.
