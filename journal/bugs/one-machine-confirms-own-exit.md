# One broken machine confirmed its own `missing-evidence` finding

- **Found by:** an independent model tester.
- **How it showed:** three workers of one machine, on which the target exited under a fault, gave `bugs-found`.
- **Cause:** failed attempts were counted by worker id, and had no witness.
- **Fix:** the worker of a task's first counted failure is its witness. Further attempts are leased to, and counted on, only workers that
  may confirm it.
- **Test:** `ReportAcceptanceTest.aTargetThatExitsOnlyOnOneMachineGivesNoFinding`.
- **Cost:** such a task waits for a slow or paused member.
- **What failed:** making that worker the witness of the experiment, and not only of the task, was rejected: after one stray exit on a
  healthy worker, a broken one could confirm its own violation.
