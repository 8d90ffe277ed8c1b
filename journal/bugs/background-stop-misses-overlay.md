# The background `stop` command missed the files of `start`

Found by an independent model tester. It is a regression of [the fix for a slow `stop`](stop-command-overruns-max-duration.md).

**How it showed.** If ldfi was killed or its duration ended during a run in an overlay, `stop` found no pid file, and the services stayed up.

**Cause.** The overlay ended with ldfi, so the watchdog ran `stop` outside of it. That `stop` also had no timeout, so a hung one could end the services of a later start.

**Fix.** The watchdog holds the input of the overlay's process open, and its command enters the overlay. It gets `start_timeout_ms`, like any other `stop`.

**Rejected.** Running the whole watchdog inside, since the overlay may cover its marker file.

**Test.** `OverlayTest.aCommandAfterAKillReadsTheFilesOfTheNamespace`, `WatchdogsTest.commandAfterAKillEndsAtItsTimeout`.
