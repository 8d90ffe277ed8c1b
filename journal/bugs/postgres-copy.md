# The reply to a committed COPY was never lost

- **Found by** an independent model tester.
- **How it showed.** PASS for a shop that repeats a `COPY` after a lost reply.
- **Cause.** `CopyInResponse` counted as the reply, and `CopyDone` had no name. A message without a name was no attempt.
- **Fix.** Every message that awaits a reply is now an attempt, unless it opens, tests or closes a connection. `CopyDone` is `copydone`. See [the design](../every-message-gets-faults.md).
- **Test.** `CommandCoverageTest.endOfAPostgresCopyIsAnAttempt`.
- **Cost.** More injection points, and so more experiments, for systems that send such messages.
