# An error report was taken for a fallback

Found by an independent model tester.

**How it showed.** The ignored 503 of an error tracker made an accepted finding `new`. An intermittent one failed its replay.

**Cause.** An attempt to separate broken fallbacks named each failed call that only faults cause.

**Fix.** That [attempt](broken-fallbacks-share-id.md) was undone.

**Test.** None, since the code is deleted.
