# Sequential calls were named by a header that they drew at random

- **Found by** an independent model tester.
- **Symptom:** A defect in the first of two calls was flaky if their API keys came in a random order.
- **Cause:** Any field that swapped its values entered the names, so a fault followed the key and not the position.
- **Fix:** For calls that do not overlap, a header other than a range enters the name only once equal faults have had both outcomes.
- **Test:** `CallNamesIT.sequentialCallsKeepTheirNumbersIfOnlyAHeaderSwapsItsValues` and `aSwappedHeaderEntersTheNamesOnceTheOutcomeDependsOnIt`.
- **Cost:** A failure of such a call runs ten more times.
