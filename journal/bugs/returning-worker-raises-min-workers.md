# An evicted worker raised `min_workers` when it returned

- **Found by:** an independent model tester of 0.6.0.
- **How it showed:** 3 live workers and a `min_workers` of 4, although the fourth had departed.
- **Cause:** the size of the fleet was taken at the first departure, without the evicted workers.
- **Fix:** see [fleet-model.md](../fleet-model.md).
- **Test:** `MembershipTest`.
