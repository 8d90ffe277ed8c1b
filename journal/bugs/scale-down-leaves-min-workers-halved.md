# A join did not raise `min_workers` after a large scale-down

- **Found by:** an independent model tester of 0.6.0.
- **How it showed:** with 3 of 5 workers killed, the cluster was healthy.
- **Cause:** departures were counted beyond the floor, and joins offset those first.
- **Fix:** see [fleet-model.md](../fleet-model.md).
- **Test:** `MembershipTest`.
