# The shared file of a Spring Cloud Config repository was dropped

- **Found by:** an independent model tester of 0.7.0.
- **Symptom:** Its `configs.default` did not apply, so every failure was retried. With `baseConfig: default` the import was refused.
- **Cause:** Each document had at most one owner.
- **Fix:** A default file without an owner precedes the files of each service in its directory.
- **Test:** `TracedRetriesTest.aServiceInheritsFromTheSharedFileOfItsConfigRepository`.
