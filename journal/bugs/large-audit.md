# `--audit 1000000` stalled the leader

Suspected by an independent model tester of 0.6.0, and reproduced later.

**How it showed.** Entries of 1.5 to 7 s on a heap of 1 GiB, and a `run` without a result.

**Cause.** All sampled runs were requested at once, and each result scanned them all for the smallest open size.

**Fix.** The samples stay encoded until the window of 4,096 runs has room, and the open runs are counted by size.

**Test.** `EntryCostTest.aLargeAuditRequestsItsRunsAsTheyFinish`.

**Cost.** None.
