# A coordinator stayed up after an exhausted heap had ended its threads

- **Found by:** a model tester of [the heap guard](../heap-exhaustion.md), which had removed `-XX:+ExitOnOutOfMemoryError`.
- **Symptom:** Ratis logged "Terminating with exit status -1", and the process lived on without its log worker or metrics thread.
- **Cause:** The first use of Ratis's `ExitUtils` sets a default handler for uncaught exceptions, which replaced `HeapFailureHandler`. That handler also loaded classes on its first call, which a full heap prevents.
- **Fix:** `installHandler` initializes `ExitUtils` first, and runs the check once.
- **Test:** `HeapFailureHandlerTest` fills the heap of a real process.
