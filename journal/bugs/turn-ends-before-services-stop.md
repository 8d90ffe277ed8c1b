# Another machine got the turn while services were still running

- **Found by** an independent model tester who read the code, and its further causes by the model that fixed it.
- **How it showed.** In the simulation, another machine ran the target before the first had learned of a cancellation. No wrong verdict has been shown.
- **Causes.**
  - The leader released all leases when a campaign ended, its search started again or a worker left. The worker stopped its services afterwards.
  - An interrupted experiment ended before the threads of its watches had released their copy, and the interrupt killed a running `stop` command.
  - When copies proved to share state, the idle copies of other workers kept running. A new process that read this from the log still started further copies.
- **Fix.** Polls name the targets that a worker runs or stops, and no other machine gets the turn meanwhile. An experiment awaits its threads and the `stop` command. Idle workers
  discard their copies once machines must take turns, and a reduction to one copy lasts.
- **Wrong guess.** The first test's second campaign had never reported shared state, so it took no turns at all. A real one reports that, and its search then starts again.
- **Tests.** `MachineTurnsTest`; in `SharedStateIT`, `anInterruptedExperimentOfAWorkerEndsAfterItsServicesHaveStopped` and `aNewProcessKeepsToOneCopyAfterAnotherHasLoggedInterference`.
- **Cost.** A change of turn waits for the next poll, up to 1 s, and for up to 8 s after a busy worker has left.
- **Open.** The leader knows nothing of a worker 8 s after its last poll. A paused worker's services keep running, and a slow `stop` command of one that has left or is cut off
  can outlast that time. Waiting for such a worker would let one lost machine block the target. A watchdog that kills the services of a paused worker was considered and
  not built: it cannot end what only `stop` ends, and its fence would keep the worker from running `stop` after the pause.
  `PausedWorkerIT.theServicesOfAPausedWorkerStopBeforeItsEviction` is the expected failure.
