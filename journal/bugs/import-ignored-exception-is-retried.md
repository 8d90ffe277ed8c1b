# An unknown class in `ignoreExceptions` ignored nothing

- **Found by:** an independent model tester.
- **Symptom:** An error that Resilience4j does not retry passed. `IOException` also counted as retried under clients that wrap it.
- **Cause:** One table served both lists, with no failure for an unknown class.
- **Fix:** `retryExceptions` gives the failures that surely throw a class, and `ignoreExceptions` those that may.
- **Test:** `ConfigPrecedenceTest.resilience4jPropertiesAreReadOrListed`.
