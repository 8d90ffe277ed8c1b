# A Python target's own cache restarted each resume

Found by an independent model tester.

**How it showed.** Each resume said that `pages.db` had changed.

**Cause.** Runs with faults wrote it after the pin, so it counted as an [added input](data-file-outside-the-build.md).

**Fix.** An unpinned file is added only if it is newer than the last stored result. An older one is output, and stays unpinned. Later, read files were no longer pinned at all.

**Test.** `ChangingTargetTest.aCampaignResumesRepeatedlyOverACacheThatRunsWithFaultsWrite`.
