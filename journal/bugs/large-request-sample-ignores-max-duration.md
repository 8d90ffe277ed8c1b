# A large request sample held `run` beyond --max-duration

- **Found by** an independent model tester.
- **Symptom:** 200,000 requests gave no result after 90 s.
- **Cause:** `Set.copyOf` probes linearly, and the hash codes of numbered attributes cluster.
- **Fix:** A `HashSet`. The reproduction now takes 11 s in all. Reading the input is still not interrupted by the deadline.
- **Test:** `LargeSampleTest`.
- **Cost:** None.
