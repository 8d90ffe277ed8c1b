# The phases of an HTTP call replaced the call

- **Found by:** an independent model tester.
- **Symptom:** A Go service called an invented `shop-peer` three times.
- **Cause:** A client span with client spans below it was never an attempt.
- **Fix:** A span that describes no request and reaches no service is a phase of its parent.
- **Test:** `TraceEvidenceTest.thePhasesOfACallAreNoCalls`.
