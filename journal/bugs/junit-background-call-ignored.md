# A retry on an executor was dropped

- **Found by:** an independent model tester of 0.6.0.
- **Symptom:** The retry charged twice on another thread, and the test passed.
- **Cause:** A use of the context was checked only until the client returned.
- **Fix:** A handler that gives work to another thread is refused at that call. A later use of a context aborts the next run and the verdict.
- **Test:** `EscapesTest.workOnAnotherThreadIsRefusedEvenIfTheErrorIsCaught`, `EscapedRunsTest.backgroundRetryNamesItsFaultSetAndItsLine`.
