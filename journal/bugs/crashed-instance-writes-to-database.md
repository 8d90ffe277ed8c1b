# A crashed instance went on writing to its database

- **Found by** an independent model tester.
- **How it showed.** PASS for a service that writes after its response.
- **Cause.** Nothing mapped a TCP connection or a WebSocket to its caller.
- **Fix.** After a mid-run crash, a connection that the crashed instance's processes hold is closed at its next bytes.
- **Test.** `CrashedCallerTest.crashedInstanceSendsNoFurtherCommand`.
- **Cost.** A read of `/proc` on the event loop for each such call or connection after a mid-run crash.
- **Notes.** In a container, under one `start` for the whole system, or without `/proc`, the owner is unknown and the trace context still decides.
