# A broken fallback had an id for each request

Found by an independent model tester.

**How it showed.** A finding that was accepted for `/prices/france` was `new` for `/prices/japan`.

**Cause.** An attempt to separate broken fallbacks put the call's name into the cause.

**Fix.** That [attempt](broken-fallbacks-share-id.md) was undone.

**Test.** None, since the code is deleted.
