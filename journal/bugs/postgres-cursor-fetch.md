# The later fetches of a cursor got no fault

- **Found by** an independent model tester.
- **How it showed.** PASS for a shop that answers 200 with 10 of 25 rows after a crash at the second page.
- **Cause.** An `Execute` without `Parse` or `Bind` had no name.
- **Fix.** Every message that awaits a reply is now an attempt, unless it opens, tests or closes a connection. That includes `fetch`, a lone `Sync`, and `FunctionCall`. See [the design](../every-message-gets-faults.md).
- **Test.** `CommandCoverageTest.postgresFetchSyncAndFunctionCallAreAttempts`.
- **Cost.** More injection points, and so more experiments, for systems that send such messages. Each `Execute` of a batch is now an attempt.
