# A MariaDB statement with a query timeout got no fault

- **Found by** an independent model tester.
- **How it showed.** PASS for a double charge.
- **Cause.** `SET STATEMENT ... FOR INSERT` was taken for a session statement.
- **Fix.** It is named by the statement after `FOR`, and is never a handshake. See [the design](../every-message-gets-faults.md).
- **Test.** `CommandCoverageTest.everyMysqlCommandWithAReplyIsAnAttempt`.
- **Cost.** More injection points, and so more experiments, for systems that send such messages.
