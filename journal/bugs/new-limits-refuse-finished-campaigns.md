# Two new limits refused campaigns that 0.6.0 finished

- **Found by:** a model's review of the limits that 0.7.0 added.
- **Symptom:** `limit-exceeded` past 200,000 sets of `--confirm N`, whatever the heap, and past 1,000,000 sets of an inferred model.
- **Cause:** The first was sized for the smallest heap, since replicas had to agree on it. The second assumed 67 bytes for a set, but three crashes take about 40.
- **Fix:** A limit on the selection by the process's own heap [caused worse bugs](selection-limit-by-heap.md), and was undone. A model is refused only if a lower bound on its sets passes the 64 MiB of one
  result, which 0.6.0 had too.
- **What stays:** The limit of 200,000 sets; `--confirm all` has none. 0.6.0 could get past an oversized model if a run contradicted it and the corrected one was small.
- **Test:** `ModelSearchTest`.
