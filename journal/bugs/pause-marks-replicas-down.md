# A pause of a worker made a correct system with health checks flaky

- **Found by** an independent model tester.
- **How it showed.** After 5 s of SIGSTOP in a window, the caller had marked all replicas down. The next request failed, and its set was `flaky`.
- **Cause.** Only a run that contained the pause counted as stalled.
- **Fix.** So does a failed response within two windows of a pause, unless the system has restarted since.
- **Test.** `PausedProcessIT.aRequestThatFailsAfterAPauseHasTimedOutAHealthCheckIsNoFailure`.
- **Cost.** The passes that refute such a failure.
- **A regression.** Stateless services do not restart, so all repeats of a set fell into those windows, and a closed connection was flaky in place of a finding.
  Another independent model tester found it. The next run now waits a window. `PausedProcessIT.aClosedConnectionIsAFailureDespiteAnEarlierPause` shows it.
