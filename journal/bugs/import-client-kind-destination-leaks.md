# A destination in the name of a client span was copied

- **Found by:** an independent model tester.
- **Symptom:** An endpoint had the name of one user's inbox.
- **Cause:** Only producers and consumers counted as messages.
- **Fix:** The limits apply to each span with a destination.
- **Test:** `TraceEvidenceTest.aDestinationInTheNameOfAClientSpanIsNotCopied`.
