# An abandoned transaction passed in a pool of two

- **Found by:** an independent model tester.
- **Symptom:** PASS, although the second later request commits an unpaid order.
- **Cause:** The check was repeated after one later request, which got the other connection.
- **Fix:** A burst uses every connection of a pool of up to 29, and all its checks are repeated after the later requests. See [the decision](../recovery-after-faults.md).
- **Test:** `RecoverySimulationTest`, `ABANDONED_TRANSACTION`.
