# A single exit during a run was excused

- **Found by** `CoverageIT.exitInOnlyOneWindowOfAStatelessSystemIsNoPass` on a loaded machine, where its exit fell into a run and not into the window.
- **How it showed.** PASS, with a warning that the service had exited "but ldfi's own client or proxy stalled". In virtual time, a `stateless` system passed without any stall too.
- **Cause.** Three rules dropped such an exit. A stall voided any failure. On processes that had served other sets it was void, and 44 passes refuted it. With a `concurrency` above 1 the run was repeated alone, and the exit was not even logged.
- **Fix.** A stall voids an exit only if a call without a fault has also timed out. In the other two cases the exit opens the gap `unattributed-exit`, as one in a shared window does. A counted failure with the same exit closes it.
- **Tests.** `JudgeSimulationTest.aSingleExitInARunIsNoPass`, and the row "a stall excuses no exit" of `RepeatPolicyTest`.
- **Cost.** A service that exits once, for whatever reason, after it has served a fault gets `incomplete`.
- **Open.** A single exit together with such a timeout is still refuted by passes, and so is one in a repeat on used processes that the control runs do not bring back.
