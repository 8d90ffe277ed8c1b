# The resume of a large campaign reported an outage

- **Found by:** an independent model tester of 0.6.0.
- **How it showed:** after 33 s, `run` said that a healthy cluster had no reachable leader.
- **Cause:** the leader replayed the whole history, one entry at a time, before it answered.
- **Fix:** it answers `is_replaying` after 5 s, and the client repeats the request. A longer timeout would have delayed the report of a real outage.
- **Test:** `CampaignClientTest.aResumeIsRepeatedWhileTheLeaderReplays` and `SizeLimitTest`.
