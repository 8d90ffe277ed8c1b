# A wrong redirect was excused as a reconnection

- **Found by** an independent model tester.
- **How it showed.** After a crash, requests got the expected status 302 with a wrong body. The verdict was PASS, with a warning.
- **Cause.** Only a status of 2xx marked a [wrong answer](wrong-answer-taken-for-reconnection.md).
- **Fix.** So do the statuses of the baseline.
- **Test.** `LaterRequestsIT.aReconnectionExplainsNoWrongRedirect`.
- **Cost.** None.
