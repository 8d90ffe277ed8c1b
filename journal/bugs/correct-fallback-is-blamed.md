# A correct fallback was blamed

Found by an independent model tester.

**How it showed.** A fallback that only used the crashed Redis entered the finding id.

**Cause.** An attempt to separate broken fallbacks did not see that the fault had hit it.

**Fix.** That [attempt](broken-fallbacks-share-id.md) was undone.

**Test.** None, since the code is deleted.
