# A follower without the search did not see a retraction

- **Found by:** a model's review of [the heap guard](../heap-exhaustion.md).
- **Symptom:** In a replay of one log, that follower kept the verdict after a late result had retracted it. It could then resume the campaign alone or, as the next leader, record the verdict again.
- **Cause:** It deleted its history when it adopted the end record, and ignored the discoveries of an ended campaign.
- **Fix:** It keeps the history, and the end record names the counted tasks.
- **Test:** `ReportAcceptanceTest.aCoordinatorThatHasLostTheSearchSeesARetractionAtTheSameEntry`.
