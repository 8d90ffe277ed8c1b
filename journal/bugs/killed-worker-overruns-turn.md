# A killed worker's containers ran during the next machine's turn

- **Found by:** an independent model tester of 0.6.0.
- **How it showed:** after SIGKILL of the worker with the turn, its container emptied the shared queue for the other machine, and the campaign passed.
- **Cause:** the watchdogs ended only descendants of the worker. `stop` ran only when a later worker of that machine found a listening port.
- **Fix:** a watchdog runs `stop` when its process is killed. The next start on that machine waits for it.
- **Test:** `ClusterTurnsIT`.
- **Cost:** one more shell for each start of a system with a `stop` command.
- **Open:** another machine gets the turn with the eviction, after 8 s, even if `stop` takes longer or the watchdog was killed too.
