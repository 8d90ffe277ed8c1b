# A circuit breaker did not stop the retries of the call that opened it

- **Found by:** an independent model tester.
- **Symptom:** Three attempts under a threshold of 2 passed two errors.
- **Cause:** A mesh tests a breaker only when a call starts.
- **Fix:** The threshold bounds the attempts, and a retry budget of one less bounds the retries of all calls that share the breaker.
- **Test:** `ConfigPrecedenceTest.aCircuitBreakerBoundsTheRetries`.
