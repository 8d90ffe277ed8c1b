# The calls of Brave's message listeners became fire-and-forget

- **Found by:** an independent model tester of 0.7.0.
- **Symptom:** An outage of the callee passed.
- **Cause:** Brave ends the CONSUMER span at once and records the listener in a local child, so every call outlasted its handler.
- **Fix:** A consumer ends with its last local child, and has the failure of such a child.
- **Test:** `TracedRetriesTest.aListenerThatOutlastsItsConsumerSpanAwaitsItsCalls`.
