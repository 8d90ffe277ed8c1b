# A query that started with SET could hide its INSERT

- **Found by** an independent model tester.
- **How it showed.** PASS for a double charge, if a comment or 512 bytes of `SET` preceded the `INSERT`.
- **Cause.** A query counted as a session statement unless a pattern found another statement in its start.
- **Fix.** It is a handshake only if all of it was read, holds only session settings, and precedes the first other command of its connection. See [the design](../every-message-gets-faults.md).
- **Test.** `CommandCoverageTest.sessionStatementHidesNoLaterStatement`.
- **Cost.** More injection points, and so more experiments, for systems that send such messages.
