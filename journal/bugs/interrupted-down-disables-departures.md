# After an interrupted `cluster down`, no SIGTERM counted as a departure

- **Found by:** an independent model tester of 0.6.0.
- **How it showed:** an elastic cluster stayed degraded after a worker had left.
- **Cause:** one marker file applied to all workers, and a signal skipped its deletion.
- **Fix:** each worker that the command stops gets its own marker, which its next start deletes.
- **Test:** `ElasticClusterIT.anInterruptedClusterDownDoesNotAffectALaterStartOfAWorker`.
