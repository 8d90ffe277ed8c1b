# A service's file without a `spring` key did not inherit the shared file

- **Found by:** an independent model tester of 0.7.0.
- **Symptom:** A `shop.yml` with only `server.port` did not get the retries of the `application.yml` beside it, which gave a false finding.
- **Cause:** Only a `spring` or `resilience4j` key marked a file as Spring's.
- **Fix:** A file with the name of a traced service, beside a default file, also counts with a key under `server`, `management`, `logging` or `eureka`.
- **Rejected:** The name alone. An OpenAPI description `shop.yml` beside another service's `application.yml` would give shop those retries, and a false pass. So a file with only other keys still inherits nothing, and both files are listed.
- **Test:** `TracedRetriesTest.aServiceWhoseFileHasNoKeyOfSpringInheritsFromTheSharedFile` and `anUnrelatedFileDoesNotInheritFromTheSharedFile`.
