# The crash of a producer blocked a healthy consumer

- **Found by** an independent model tester.
- **How it showed.** PASS for a worker that charges twice, because its first call was reset.
- **Cause.** A call was attributed to the instance of its enclosing attempt, and a job carries its producer's context.
- **Fix.** Before the proxy rejects such a call, it looks up whether the crashed instance's processes hold the connection.
- **Test.** `CrashedCallerTest.consumerWithTheContextOfACrashedProducerStillMakesItsCall`.
- **Cost.** A read of `/proc` on the event loop for each such call or connection after a mid-run crash.
- **Notes.** In a container, under one `start` for the whole system, or without `/proc`, the owner is unknown and the trace context still decides.
