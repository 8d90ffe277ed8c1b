# A gRPC caller got the retries of another service's config

- **Found by:** an independent model tester.
- **Symptom:** Removing an entry from its own config made the mesh more tolerant.
- **Cause:** Only configs with an entry for the method were candidates.
- **Fix:** A caller with a config of its own gets none of a third service.
- **Test:** `ConfigPrecedenceTest.aGrpcCallerWithItsOwnConfigGetsNoneOfAThirdService`.
