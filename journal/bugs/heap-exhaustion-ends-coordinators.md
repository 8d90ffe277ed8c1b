# An entry that exhausted the heap ended every coordinator

- **Found by:** a model's reading, after four campaigns had shown special cases.
- **Symptom:** `OutOfMemoryError` on every coordinator, and again at each start.
- **Cause:** Only exceptions ended a campaign, since the replicas need not agree on that error.
- **Fix:** [heap-exhaustion.md](../heap-exhaustion.md).
- **Test:** `HeapExhaustionTest`.
