# The manual in the release archive had broken links

- **Found by:** an independent model tester of 0.7.0.
- **Symptom:** Eight links led to `benchmarks/`, `fault-tests/` and `journal/`, which the archive lacks.
- **Cause:** The links were tested only in a checkout.
- **Fix:** The manual names those files without a link.
- **Test:** `DocumentationTest.everyRelativeLinkLeadsToAFileOfTheReleaseArchive`, which failed before the fix.
