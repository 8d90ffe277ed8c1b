# A replacement before the eviction raised `min_workers`

- **Found by:** an independent model tester of 0.6.0.
- **How it showed:** 3 live workers and a `min_workers` of 4, although the fourth had departed.
- **Cause:** the dead worker was still a member, so the join counted as growth.
- **Fix:** see [fleet-model.md](../fleet-model.md).
- **Test:** `MembershipTest`.
