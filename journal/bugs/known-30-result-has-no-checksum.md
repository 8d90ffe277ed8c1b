# A changed result.json was believed

- **Found by** an independent model tester.
- **Symptom:** Two flipped bits gave "complete up to 3 faults" for a search of one.
- **Cause:** result.json had no checksum; nor had comparison.json and acceptances.json, which also decide the exit code.
- **Fix:** Every JSON document of the directory holds a `checksum`, which is verified if present.
- **Test:** `OutputDirectoryTest.changedResultIsRefused`.
- **Cost:** One more key. Documents of earlier releases stay unchecked.
