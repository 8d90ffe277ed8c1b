# `wait` ended between two parts of a `run`

- **Found by:** a model's review of 0.6.0.
- **Symptom:** `wait` exited with 3, and `status` said `incomplete`, for a campaign that `run --cluster` went on to complete.
- **Cause:** While `run` exports a part, none may be running, and the cluster could not tell that from a dead client.
- **Fix:** `run` sends the leader a heartbeat. For 10 s after one, an incomplete campaign that is not cancelled counts as running. So
  `wait` ends up to 10 s later after a `run` was killed.
- **Test:** `ClusterGroupsIT`, `CampaignGroupTest.aGroupIsDrivenUntilItsClientFinishesOrFallsSilent`.

**The first fix was incomplete.** A model tester read that a new leader has no heartbeat for about a second, so `wait` could still end. It now starts with 10 s for each campaign with a part that is missing or has no verdict
(`CampaignGroupTest.aNewLeaderAwaitsTheHeartbeatOfAGroupWithMissingParts`). A campaign whose `run` is dead then shows as running for that long after an election.
At first only a missing part counted, and a second tester showed the same end during a resume, which has all its parts (`aNewLeaderAwaitsTheHeartbeatOfAGroupThatARunMayBeResuming`).
