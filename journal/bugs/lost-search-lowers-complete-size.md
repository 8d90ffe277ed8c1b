# A resume overwrote a result with one that was complete up to fewer faults

- **Found by:** a model tester of [the heap guard](../heap-exhaustion.md).
- **Symptom:** A campaign had ended on a budget, complete up to 3 faults. A coordinator with a small heap then discarded its search. The resume stored `complete_up_to` 0 over that result, and blamed another version of ldfi.
- **Cause:** `CampaignDirectoryWriter.isContinuation` compared only experiments and findings, and a search that starts again keeps both.
- **Fix:** It also compares the complete size, so the stored result moves to `earlier-N`. The notice names both causes of a new search.
- **What stays:** The search is still discarded. `status` says so before the resume (`HeapExhaustionTest.statusSaysThatALeaderHasDiscardedTheSearchOfAnEndedCampaign`).
- **Test:** `OutputDirectoryTest.resultWithASmallerCompleteSizeMovesTheStoredOneAside`.
