# COM_STMT_PREPARE got no fault

- **Found by** an independent model tester.
- **How it showed.** PASS for a shop that hangs if that command is lost.
- **Cause.** Only `COM_QUERY` and `COM_STMT_EXECUTE` had names.
- **Fix.** Every message that awaits a reply is now an attempt, unless it opens, tests or closes a connection. See [the design](../every-message-gets-faults.md).
- **Test.** `CommandCoverageTest.everyMysqlCommandWithAReplyIsAnAttempt`.
- **Cost.** More injection points, and so more experiments, for systems that send such messages.
