# A repeated append was acknowledged before its sync

- **Found by:** an independent model tester.
- **Symptom:** A submission that only the leader had synced was acknowledged, and lost with that one disk.
- **Cause:** Ratis 3.3.0 waits only for the entries that a request adds to its cache. This was known, and wrongly taken for a tolerated old
  disk: a power loss makes it true of every follower at once.
- **Fix:** `AppendBarrier` orders the replies to appends across streams, and fails one that exceeds the flush index.
- **Test:** `AppendBarrierTest`, on a real follower.
- **Cost:** No further sync. Heartbeats do not wait.
- **Notes:** The flush index alone is not enough, since it is too high while a truncation is queued.
