# After a pause, two machines ran on one database at once

- **Found by** an independent model tester.
- **How it showed.** A correct system was flaky after a worker had been paused for 6 s.
- **Cause.** The turn ended with the leases, after 2 s of silence, and nothing stopped the worker's experiment.
- **Fix.** No other machine gets the turn until a silent worker is evicted. A worker that has had no reply for 5 s abandons its experiments and stops its services.
- **Test.** `MachineTurnsTest.aPausedWorkerNeverSharesItsTurnWithAnotherMachine`.
- **Cost.** A lost worker delays such a campaign by 8 s, and an election of over 5 s repeats its running experiments.
- **What remains.** The services of a paused worker stay alive, and no other machine can stop them; see [idle-copy-of-another-campaign](idle-copy-of-another-campaign.md).
