# A rare call that equalled an earlier one got no faults

- **Found by** an independent model tester.
- **Symptom:** Every sixth request repeated a call with the same target and body. The second call was no injection point.
- **Cause:** Equal requests were taken for retries.
- **Fix:** A call that repeats an answered one counts as rare once three runs without a stall have made it. A single one may follow a timeout that no proxy noticed.
- **A second cause.** The test failed once on a busy machine. An experiment need not see the call three times, as when its runs stall or its repeats reach their time limit. So the first sighting now causes 128 requests without faults (`RepeatedCallCheck`).
- **Test:** `RareCallsIT.aRareCallThatEqualsAnEarlierOneBecomesAnInjectionPoint` and `aRepeatedCallThatAnExperimentSeesAtMostTwiceBecomesAnInjectionPoint`.
- **Cost:** Such a system gets the long baseline and one more phase.
