# A chart's worker counted as a replica of its web service

- **Found by:** an independent model tester.
- **Symptom:** The crash of the only web pod passed.
- **Cause:** Workloads with one `app` label were summed, and the Service was not read.
- **Fix:** The Service's selector decides. Without one, only workloads that differ in a version label add up.
- **Test:** `ConfigPrecedenceTest.onlyTheWorkloadsThatServeTogetherAddUp`.
