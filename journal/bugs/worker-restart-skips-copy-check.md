# A restart dropped the check that copies share no state

- **Found by:** an independent model tester of 0.6.0.
- **How it showed:** a worker reported a pass that rested on a second copy, and restarted. The campaign passed with a scope limit. So did a resumed embedded run.
- **Cause:** the answers to verify were only in memory, and the state machine counted results whose verification was lost.
- **Fix:** a cluster has no undeclared copies any more. An embedded run logs those answers, and any later start verifies them. A verification that is still
  missing opens the gap `unverified-copies`.
- **Test:** `ProcessChangeIT.aResumedCampaignVerifiesThePassesOfItsEarlierProcess`, and `VerificationTest.theUnverifiedResultsOfALostWorkerOpenAGap`.
- **Cost:** up to 16 further runs before the verdict for each earlier process.
