# The reply to a BRPOP that was already waiting got no fault

- **Found by** an independent model tester.
- **How it showed.** PASS for a worker that loses a job with that reply.
- **Cause.** Faults applied only to the replies to commands of the current run.
- **Fix.** What an instance sends without a command of the run is the attempt `receive`. That includes published messages, notifications, and the reply to a poll if it differs from that of the idle system. See [the design](../every-message-gets-faults.md).
- **Test.** `CommandCoverageTest.replyToAPopThatWasWaitingBeforeTheRunIsAnAttempt`, the tests of subscriptions and notifications beside it, and `BackgroundCommandTest`.
- **Cost.** More injection points, and so more experiments, for systems that send such messages.
