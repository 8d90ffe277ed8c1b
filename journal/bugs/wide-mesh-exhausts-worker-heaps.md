# One solver job took the workers down, one after another

- **Found by:** an independent model tester.
- **How it showed:** 11 evictions among 12 workers with heaps of 281 MiB.
- **Cause:** `Evaluator.joinTables` filled the heap, and each full collection then freed almost nothing, for over 12 s. The worker gave up
  its last job only after a window of 10 s, and a job noticed an interrupt only every 65,536 units of work.
- **Fix:** the last job is aborted once the old generation stays 97% full. A job checks its interrupt at every unit of work and inside a
  join. Its campaign's caches are then dropped. The reproduction ends with the request for more memory, and with no eviction.
- **Test:** `WorkerMemoryTest.aFullOldGenerationAbortsTheLastSolverJobBeforeItsWorkerCouldBeEvicted` and `WorkMeterInterruptTest`.
- **Cost:** a job that fits only by filling the young generation too is now aborted. The time of the checks was not measured.
- **What failed:** the earlier abort alone still gave four evictions; thread dumps showed the job running on after its interrupt.
