# A resume indexed its requests under the lock

Known from journal/request-memory.md.

**How it showed.** The polls of all workers waited while a campaign with 100,000 requests was resumed.

**Cause.** Only a new campaign used `PreparedSearches`.

**Fix.** The entries that resume a campaign, or replay its history, use them too. A campaign that has inherited experiments from another search version still builds its search under the lock.

**Test.** `EntryCostTest.aResumeIndexesItsRequestsBeforeItsEntryIsApplied`.

**Cost.** None.
