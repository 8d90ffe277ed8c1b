# A slow retry budget beside a preferred replica gets a false finding (open)

- **Found by:** an independent model tester. It is a regression of the [fix for a late periodic failure](late-periodic-failure-taken-for-token-bucket.md).
- **Symptom:** A caller skips its preferred replica for two requests after a failure, and has three retries in five minutes. The crash of that replica is a finding.
- **Cause:** Every request without faults goes to that replica, so a spent budget is expected to fail nearly all of them. It fails one in three, as the late periodic defect does, and 65 s renew no retry.
- **Why it stays:** Without that rule the periodic defect passes, which is worse.
- **Failed attempts:** Both used the faults that each request met. Applying the rule only if every request met one let five periodic defects of `RecoverySimulationTest` pass. Excusing the failures
  if they are exactly the requests that met one changed nothing. Both rested on a wrong guess: a refused connection leaves no record, so ldfi does not know which requests tried the crashed replica.
- **Test:** `RetryBudgetSimulationTest.aSlowRetryBudgetBesideAPreferredReplicaPasses`, an expected failure.
