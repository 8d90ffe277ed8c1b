# A busy leader was reported as absent

Found by an independent model tester of 0.6.0.

**How it showed.** `cluster status` said "no coordinator leads", and `run` advised `cluster recover` on a healthy cluster.

**Cause.** Both took a late answer for a missing leader.

**Fix.** `cluster status` names a leader that a majority follows as busy. `run` mentions a recovery only if no coordinator claims to lead.

**A fix that failed.** The list of all campaigns waits for the end record of any of them. A change showed such a campaign as running instead, and without its complete size. The fault test saw that size go back from 2 to none, and a retracted campaign would have run again. The list waits as before, and an end record is now far smaller. `EndRecordTest.aListNeverShowsLessThanAnEarlierOneWhileAnEndIsRecorded` shows the mistake.

**Test.** `BusyLeaderIT`.

**Cost.** None.
