# `maxRetryAttempts` was replaced by the default of 3

- **Found by:** an independent model tester.
- **Symptom:** Two errors passed with two attempts.
- **Cause:** Only the keys of version 2 were read, and others were not listed.
- **Fix:** Both versions are alternatives, and each unread property is listed.
- **Test:** `ConfigPrecedenceTest.resilience4jPropertiesAreReadOrListed`.
