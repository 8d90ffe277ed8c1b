# A timeout was imported as a refused connection

- **Found by:** an independent model tester.
- **Symptom:** A handler had survived only a timeout, and the mesh passed an outage.
- **Cause:** Exception events were skipped, and each HTTP error without a status was `unavailable`.
- **Fix:** Events and logs are read. Without a named cause, the callee's span and the duration decide, or the trace shows nothing.
- **Test:** `TraceEvidenceTest.aCallWithoutAResponseGetsOnlyTheFailureThatItsSpansShow`.
