# A busy leader was reported as absent

Found by an independent model tester of 0.6.0.

**How it showed.** `cluster status` said "no coordinator leads", and `run` advised `cluster recover` on a healthy cluster.

**Cause.** Both took a late answer for a missing leader. The list of all campaigns also waited for the end record of any of them.

**Fix.** `cluster status` names a leader that a majority follows as busy. `run` mentions a recovery only if no coordinator claims to lead. The list shows a campaign as running until its end is recorded.

**Test.** `BusyLeaderIT`.

**Cost.** None.
