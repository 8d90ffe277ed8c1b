# The hang of a replica that callers choose at random was flaky

Found by an independent model tester.

**How it showed.** A correct fallback to one of three replicas got no verdict under `--fault-kinds crash,hang`.

**Cause.** A watched run must fire its faults, and ten that did not ended the watch. Only about a third of the runs, or fewer, met the hung replica.

**Fix.** Such a watch gets the 132 further runs that a fault in a sampled call has. They need no window. Runs that miss the replica no longer count toward
the limit of an experiment either, which the test reached next. A delayed request that has missed the replica is repeated up to 29 times, at two windows each.

**Test.** `RetainedEvidenceIT.theHangOfAReplicaPassesAlthoughManyWatchedRunsChooseAnother` and `theHangOfAReplicaPassesAlthoughADelayedRequestChoosesAnother`.

**That was incomplete.** If only delayed requests make the choice, another worker or a resume may not see the replica in its own two. A survey of the routing would take 16 delayed requests at two windows
each. None is needed: the hang now counts as reached if delayed requests call any replica of its service, and the set passes only once it has fired (`theHangOfAReplicaThatOnlyAnotherProcessHasSeenPasses`).
