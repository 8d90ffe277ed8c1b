# A run passed although it lacked the attempt of its own fault

Found by an independent model tester of 0.6.0, in two forms.

**How it showed.** A tracer lost its spans after a failed attempt, and derived `child_count` from what was left. The run of `crash:bank.0` had no attempt and passed, so the
retry was never seen. A circuit breaker in a module variable had the same effect. Both campaigns passed over a failing pair.

**Cause.** The whole-run search took each run's points as given. The guarded and inferred searches noticed the contradiction, and then handed over to that search.

**Fix.** A fault changes nothing until it fires, so a run reaches it if and only if the run without it does. `ReachCheck` checks both directions, and the oracle checks the first.

- A candidate must reach all its faults, not only the last. If it did not, take the last unreached fault u in the order that generated the set. Extend the faults before u by
  reached ones until the run is the same: that generates the set without u, whose run settles the candidate. So it would not have run.
- The unreached faults are part of the `Judgement`, not of the observation. The whole-run search reuses the passes of its predecessor at the last size without their
  observations, so with one fault the check would have seen nothing.
- If a class has inherited the runs of another request, the contradiction may be a false `attributes_traced`. The search then starts again without that promise.

**Rejected.** A `missing-evidence` finding: its replay would pass, since only the comparison with another run shows the loss. A comparison of the traces up to the first fault's
time: plain targets may report no times, and a depth-first simulation is not causal in its times.

**Wrong guess.** I took the first direction to be enough. In 1 of 1,800 random cases only an audit run of the inferred search had seen a call, before the target's state changed.
That needed the second direction, on the runs of the finder and of earlier strategies.
It then covered only the runs that had reached all their faults. Under seed 327, an audit run lacked the attempt of a fault, and held a failing set, so it never became a candidate. Now each passing run is compared with its parents.
At first that included packs with a crash under `--max-crashes 0`, where no crash counts as reached; `DifferentialTest` showed the false contradiction.

**Test.** `UnreachedFaultTest` (300 seeds for each defect and search pass), `TargetEvidenceTest.lostAttemptOfAFaultLeavesNoVerdict`.

**Cost.** After an upgrade from 0.6.0 or earlier, a running whole-run search on a target command repeats its passes, since nothing says what they reached. State that changes
no run's reached faults is still unseen.
