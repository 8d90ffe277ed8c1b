# An upgrade was refused for a log that is never applied

- **Found by:** an independent model tester of 0.6.0.
- **How it showed:** `cluster up` refused a cleanly stopped cluster of 0.3.0 in which a standby had replaced a coordinator.
- **Cause:** every local log was checked.
- **Fix:** the check skips the log of a node that does not vote, and one that a later epoch on this machine supersedes.
- **Test:** `LossyUpgradeIT.aLogThatAStandbyOrARestoreHasSupersededIsNotRefused`.
