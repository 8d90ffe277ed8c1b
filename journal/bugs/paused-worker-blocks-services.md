# A paused worker blocked the others of its machine

- **Found by** an independent model tester.
- **How it showed.** No progress for as long as the pause lasted. 0.3.0 went on.
- **Cause.** A paused process keeps the machine's lock, and its services stay alive.
- **Fix.** The holder writes heartbeats. Without them, a waiting process renames the lock file and kills the worker's process trees through their watchdogs. The renamed file
  fences the worker: its runs give no answer, and each command tests for it in its own shell, so that a pause before the spawn cannot let one through. A worker that shuts down
  also keeps its turn until `stop` has ended.
- **Wrong guess.** Reporting the cause was taken to be all that is sound. That remains for a paused embedded run, which has nobody to repeat its work.
- **Test.** `PausedWorkerIT`, and `PausedProcessIT.aPausedProcessDoesNotBlockServicesThatMayRunSideBySide`.
- **Cost.** A wait of 20 to 30 s. The paused worker's proxies keep their ports, so fixed `listen` addresses still block the others.
