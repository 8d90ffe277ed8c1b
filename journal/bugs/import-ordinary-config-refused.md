# Configuration that its own tool accepts was refused

- **Found by:** an independent model tester.
- **Symptom:** A repeated label, `~`, `.01s`, `2S`, `MaxAttempts`, a property reference and a Maven placeholder ended the import or were misread.
- **Cause:** The files were read with the strict rules of a mesh file.
- **Fix:** Each is read as its tool does.
- **Test:** `ConfigPrecedenceTest.aManifestThatKubernetesAcceptsIsRead`, `resilience4jPropertiesAreReadOrListed`.
