# The Compose import copied a token from .env

- **Found by** an independent model tester.
- **Symptom:** `http://chat/hooks/${TOKEN}` was written to the override file with its value.
- **Cause:** The URL's path was copied after its variables were expanded. The path of a health check had the same defect.
- **Fix:** A path is copied only if the Compose file has it literally and it has no long id.
- **Test:** `ImportedAddressesTest`.
- **Cost:** A harmless path from a variable becomes a TODO too.
