# The calls of a span without a duration became fire-and-forget

- **Found by:** an independent model tester.
- **Symptom:** An outage of a required callee passed.
- **Cause:** An absent duration was 0, and the parts of a Zipkin span were not merged.
- **Fix:** An unknown end shows no call that outlasts it, and parts are merged before they are classified.
- **Test:** `TraceEvidenceTest.aHandlerWithoutAnEndAwaitsItsCalls`.
