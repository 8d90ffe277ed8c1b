# A name in two Unicode forms gave two services

- **Found by:** an independent model tester.
- **Symptom:** One callee became two.
- **Cause:** Names were not normalized.
- **Fix:** They are converted to NFC.
- **Test:** `TraceEvidenceTest.bothUnicodeFormsOfANameGiveOneService`.
