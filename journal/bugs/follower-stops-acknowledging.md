# A follower stopped acknowledging after a snapshot, and looked healthy

- **Found by** a model reviewer, who read Ratis and drove one real follower.
- **Symptom:** after it installed a snapshot while a write was queued, the follower acknowledged 0 of 10 appends. Its commit index still advanced, so the cluster
  reported no degradation although it had lost a voter.
- **Cause:** Ratis 3.3.0 drops its queued writes at a snapshot and never completes their futures. `AppendBarrier` chains each reply to the previous one.
- **Fix:** the end of a snapshot fails the pending replies, so nothing unsynced is acknowledged, and starts a new chain. Ratis counts a dropped write as in progress
  for ever, which disables that follower's elections, so the follower restarts Raft once it can rejoin. Peers and the stall check use the acknowledged index.
- **Tests:** `PeerMonitorTest`. [snapshot-stops-slow-follower.md](snapshot-stops-slow-follower.md) has replaced the first part of this fix, and its test.
