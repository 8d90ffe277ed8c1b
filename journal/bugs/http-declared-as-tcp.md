# An HTTP service with protocol: tcp passed

- **Found by** an independent model tester.
- **How it showed.** PASS for a double charge.
- **Cause.** Only the first turn of an unknown protocol got faults.
- **Fix.** [Each turn gets them](known-6-ninth-tcp-command.md), so the defect is found. It is not refused, since that is how a client without trace context is tested.
- **Test.** `CommandCoverageTest.eachTurnOfAnUnknownProtocolIsAnAttempt`.
- **Cost.** None beyond that fix.
