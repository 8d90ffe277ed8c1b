# Reproductions whose scripts no longer decide

Nine scripts from the tests of 0.3.0 exit with 2 on 0.7.0, which shows neither their bug nor the right result. Two model testers, who wrote none of the fixes, adapted a copy of each. Every copy exits with 0.
The test in the last column guards the fix.

| reproduction | why it does not decide | the adapted copy | test |
| --- | --- | --- | --- |
| mesh-double-charge-hidden-by-failed-entry | It finds a problem's id twice in `problems.json`. | Takes each id once. | `DistinctDefectsTest` |
| problem-names-wrong-service | Its second campaign does not end with a finding to examine. | Adds a step to the request, whose call fails under a fault. | `EntryServicesIT` |
| registered-mesh-not-pinned | A client without the registration is refused, which is the fix. | Requires that refusal, and then gives the client the old registration. | `ClusterBuildsIT` |
| upgrade-after-clean-stop-without-snapshot, upgrade-after-failed-shutdown-snapshot | The upgrade is refused, which is the fix. | Follows the advice of the refusal, and then checks the campaigns. | `StoredCoordinatorIT`, `EndRecordTest` |
| upgrade-after-kill-drops-campaigns | The same | Checks the campaigns after the advice, and with `--allow-lossy-upgrade`. | The same |
| damaged-journal-gives-false-pass | The file that it damages no longer exists. | Flips the bit in the log. | `HttpRepeatsIT`, `DamagedFilesTest` |
| renamed-call-passes-on-cluster | Its control takes longer than its 300 s. | Runs one cluster campaign for up to 1,100 s, without the control. | `CallNamesIT` |
| report-overwrites-reports-of-resumed-run | It pauses `report` at a rename, which no longer occurs. | Also pauses at the change of the file's time. | `OutputDirectoryTest` |
