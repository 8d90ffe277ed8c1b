# Four ways in which a worse finding turned green without a fix

An independent model tester of 0.7.0 found these gaps in [the first fix](worse-finding-leaves-sample.md). In each, the request that had made an accepted finding worse had left the sample.

| how it showed | cause | fix |
| --- | --- | --- |
| The fix of the accepted set alone gave `resolved` and PASS. | Only a finding that was present ran its witness. | A baseline passes its witnesses on as `other_scopes`, which must all pass. |
| A second worse set replaced the first. | There was one witness for each id. | It is a list. One night adds up to 16 sets for each profile, and not only the one that it prints. |
| A higher count was forgotten. | Only a set became a witness. | So does a run with another count, also inside an accepted failure. It keeps its masked reason, so that `accept` can pin that count from a night without the request. |
| An interrupted night lost the witnesses, and so did a scope of options whose baseline had several scopes. | They were inherited only while the reports were written from one baseline's result. | They are stored with the other inputs before the search, from every matching part of the baseline. |

- **Test:** `WorseRunsTest`. The tester's four scripts failed before the fix.
- **Cost:** One rerun for each witness, on the nights on which the finding is otherwise covered or absent. `witnesses` in `pin-evidence.json` holds lists, and a single value is still read.
- **What stays:** A finding that is worse only by a call has no witness. That is from reading, and has no test.

## What the check of that fix found

A second independent model tester showed two regressions and two further gaps. `WorseRunsTest` has a test for each.

| how it showed | cause | fix |
| --- | --- | --- |
| `accept` pinned a set that had been repaired. A regression. | Witnesses ran again only if the finding was otherwise covered, and users accept the nights on which it is not. | Every report runs each inherited witness, and drops those that pass. One without an answer stays, and is pinned. |
| The accepted count of a witness covered that count of another pinned request. A regression. | Its run was added to those of the accepted night's sample. | It is stored under the optional key `witness_runs`, which excuses no pinned run. |
| A night with a higher count kept no witness of its further set. | The sets were not compared after an excess. | They always are. |
| Without an acceptance, the fix of one set resolved a worse finding. | Only pins kept witnesses. | The comparison with the baseline adds its witnesses to `other_scopes`. |
