# Five slow passes refuted a void failure

- **Found by:** an independent model tester.
- **Symptom:** A set that fails one run in ten passed, because its runs took 7 s.
- **Cause:** After 30 s, five passes stood in for 44.
- **Fix:** 44 passes are always needed. A slow set whose void failures come back three times is flaky after three minutes.
- **Test:** `RepeatPolicyTest`.
- **Cost:** 44 slow runs after a void failure.
