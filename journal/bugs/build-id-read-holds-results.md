# Finished runs waited behind all queued runs

Found by an independent model tester.

**How it showed.** With `stateless`, a `build_id` and one copy, a budget of 70 s ended with one experiment and no finding.

**Cause.** The read of the id after each answer took a lease at the end of the queue. So did a control run.

**Fix.** Both go first, as they do on other services.

**Test.** `QueuedRunsIT`.
