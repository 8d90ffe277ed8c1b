# A crashed instance kept its subscriptions, sessions and locks

- **Found by:** an independent model tester.
- **Symptom:** Under `crash`, an instance consumed a published event and wrote it, so a lost event passed. A failover that awaited its advisory lock got a finding.
- **Cause:** A crash closed only the connections to the instance. Its own were looked up only after a mid-run crash, and only when it sent bytes.
- **Fix:** Each crash closes the server's side of those connections (`CrashIsolation`). The process sees silence, since a close would make it reconnect in a loop.
  Its exit in that time is no failure. A delivery to a connection of unknown owner is a coverage gap.
- **Test:** `CrashedInstanceIT`, `CrashedCallerTest`.
- **Cost and limits:** A run with a crash looks up every database connection in `/proc`. The first instance of an entry service stays connected under `crash`, since it must serve the client's steps.
  So does one that fails after it has resumed and cannot restart alone, which the first version made flaky; its messages are coverage gaps.
