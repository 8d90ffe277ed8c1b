# Accepting a clean 503 also accepted a wrong answer

- **Found by** an independent model tester.
- **Symptom:** A response with status 200 and a wrong total was part of the problem of a 503.
- **Cause:** `EvidenceChecker` left the effect out of the cause for every root result `fail`.
- **Fix:** It leaves out only an error status. A wrong body, a missing field and an unexpected status below 400 are broken invariants.
- **Test:** `WrongAnswerTest`.
- **Cost:** Those findings and their problems have new ids.
