# A rare call with the name of a usual one got no faults

- **Found by:** an independent model tester.
- **Symptom:** Every sixth request made a second `POST /entries`, and its unhandled error passed.
- **Cause:** Rare calls were recognized by their names alone.
- **Fix:** A further call of one name counts if its target or body differs, up to eight of them.
- **Test:** `PassEvidenceIT.aRareCallWithTheNameOfAUsualOneBecomesAnInjectionPoint`.
- **Cost:** A rare call that equals an earlier one of its run needed [a further fix](rare-call-equals-earlier-call.md).
