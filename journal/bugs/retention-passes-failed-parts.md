# A failed campaign of 0.5.0 passed after retention deleted its first part

- **Found by:** an independent model tester of 0.6.0.
- **Symptom:** `wait` and `export` of the remaining part exited with 0.
- **Cause:** Only part 0 had the manifest, so the rest was taken for a whole campaign.
- **Fix:** Retention deletes whole groups. If an earlier release has already deleted part 0, the group keeps its empty index and is
  incomplete.
- **Test:** `LegacyGroupsTest.aPartThatAnEarlierReleaseHasDeletedIsMissingUntilItIsSubmittedAgain`.
