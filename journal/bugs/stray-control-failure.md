# One stray failure of a control excused a leak

- **Found by:** a rerun of the reproduction of [the leak on timeouts](leak-on-timeout.md) on a busy machine.
- **Symptom:** PASS for a pool of 5 that leaks on each timeout of 0.5 s, with a warning that a run without faults had failed.
- **Cause:** One request of the control failed, probably by that timeout. It was taken for a rate limit, which ended all repeats and the burst before the pool was empty.
- **Fix:** A control excuses a failure only if it fails twice in a row, or five times if a delay may be the cause.
- **Test:** `RecoverySimulationTest.oneStrayFailureOfAControlDoesNotExcuseALeak`.
- **Cost:** One further control for a system with a rate limit.
