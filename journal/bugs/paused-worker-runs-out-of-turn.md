# After a pause, two machines ran on one database at once

- **Found by** an independent model tester.
- **How it showed.** A correct system was flaky after a worker had been paused for 6 s.
- **Cause.** The turn ended with the leases, after 2 s of silence, and nothing stopped the worker's experiment.
- **Fix.** No other machine gets the turn until a silent worker is evicted. A worker that has had no reply for 5 s abandons its experiments and stops its services.
- **Test.** `MachineTurnsTest.aPausedWorkerNeverSharesItsTurnWithAnotherMachine`.
- **Cost.** A lost worker delays such a campaign by 8 s, and an election of over 5 s repeats its running experiments.
- **The services of the paused worker** used to stay alive. Now a watchdog shell polls the heartbeat of the turn's lock file, and kills them after four missed seconds (`PausedWorkerIT`, `WatchdogsTest`).
  A gap at each eviction was rejected, since a pause may cost time but no verdict.
- **What remains.** The watchdog needs Linux, runs no `stop` command, and is paused with a whole machine; see [idle-copy-of-another-campaign](idle-copy-of-another-campaign.md).
