# A quorum of 100 exhausted the heap

Found by an independent model tester.

**How it showed.** One job for two faults filled 2 GiB.

**Cause.** Each combination built a chain of all branches for each winner, and counted as one entry.

**Fix.** `RaceEvaluator` counts each branch that it visits or composes. Past 400,000 steps the family is divided, and then the bounds take over.

**Test.** `WorkLimitTest.wideQuorumEqualsTheOracle`.

**Cost.** The steps before the limit are wasted.

A quorum of 2,000 was stuck elsewhere: the bounds that jobs share ran with no limit. One rule now gets 50 million units of work, and then listings take over.
That mesh completes one fault in 64 s on a loaded machine. The first limit missed campaigns with `--exclude`, where a nested uncounted evaluation lifted it.
`AnswerSizeTest` covers that case. The shared bounds that an enumeration computes still have no limit.
