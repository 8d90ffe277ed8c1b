# A rare call that equalled an earlier one got no faults

- **Found by** an independent model tester.
- **Symptom:** Every sixth request repeated a call with the same target and body. The second call was no injection point.
- **Cause:** Equal requests were taken for retries.
- **Fix:** A call that repeats an answered one counts as rare once three runs without a stall have made it. A single one may follow a timeout that no proxy noticed.
- **Test:** `RareCallsIT.aRareCallThatEqualsAnEarlierOneBecomesAnInjectionPoint`.
- **Cost:** Such a system gets the long baseline and one more phase.
