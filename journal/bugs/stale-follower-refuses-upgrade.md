# A follower that was killed earlier kept an upgraded cluster down

- **Found by:** an independent model tester of [the refusal of a killed coordinator's log](upgrade-loses-unanswered-finding.md).
- **Symptom:** Two coordinators of 0.6.0 had stopped cleanly. The third refused the upgrade of its older log, and the two waited for it.
- **Cause:** Each coordinator judged its own log at its start, although the cluster continues from one log and the others are replaced by a copy.
- **Fix:** A coordinator with peers runs the trial after the rejoin, just before Ratis starts. By then only the source still has a log of the old release. `cluster up` judges the most advanced local log.
  The source may be a follower, whose commit mark lags, so the trial of a killed one now covers its whole log.
- **Test:** `LossyUpgradeIT.onlyTheLogThatTheClusterContinuesFromIsRefused`.
- **Cost:** Under a supervisor, a refusal comes only once every coordinator has started, and only from the source. The others wait until they are stopped.
