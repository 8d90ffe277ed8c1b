# Fallbacks that close the connection share an id (open)

Found by an independent model tester.

**How it showed.** Two fallbacks that close the connection or time out gave one finding id.

**Cause.** The fallback is no part of the cause.

**Fix.** None; [the attempt](broken-fallbacks-share-id.md) for 5xx answers was undone.

**Test.** The expected failures of that bug.
