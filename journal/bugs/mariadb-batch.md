# A MariaDB batch got no fault

- **Found by** an independent model tester.
- **How it showed.** PASS for a double charge.
- **Cause.** Only `COM_QUERY` and `COM_STMT_EXECUTE` had names, and the connector sends `COM_STMT_BULK_EXECUTE`.
- **Fix.** Every message that awaits a reply is now an attempt, unless it opens, tests or closes a connection. That includes `COM_STMT_FETCH`, the end of `LOAD DATA LOCAL` and unknown codes. With zstd, each turn is one. See [the design](../every-message-gets-faults.md).
- **Test.** `CommandCoverageTest.everyMysqlCommandWithAReplyIsAnAttempt`.
- **Cost.** More injection points, and so more experiments, for systems that send such messages.
