# The timeout `Long.MAX_VALUE` expired at once

- **Found by:** an independent model tester of 0.6.0.
- **Symptom:** A correct failover got a finding, and a defect on the success path passed.
- **Cause:** The start time plus the timeout overflowed.
- **Fix:** Timeouts and sleeps are limited to 2^42 ms, and a clock beyond 2^60 ms is an error.
- **Test:** `CallContextTest.largestTimeoutDoesNotOverflow`.
