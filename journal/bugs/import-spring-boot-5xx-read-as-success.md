# A handler that answered 502 counted as a success

- **Found by:** an independent model tester.
- **Symptom:** A required call of a Spring Boot service became optional.
- **Cause:** Micrometer's tags `status` and `outcome` were not read, and a span without a known status was a success.
- **Fix:** They are read. A span without a status is a success only if no span of its endpoint has one and its caller saw no failure.
- **Test:** `TraceEvidenceTest.aCallIsOptionalOnlyIfItFailedInAHandlerWithTheStatusOfASuccess`.
