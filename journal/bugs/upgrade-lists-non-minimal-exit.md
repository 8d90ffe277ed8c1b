# An upgrade from 0.6.0 can list an exit that is not minimal

- **Found by:** an independent model tester of [the fix that keeps every published exit](upgrade-swaps-exit-finding.md).
- **Symptom:** After a clean upgrade, `status` lists a superset whose subset was still running. A cancellation makes that final.
- **Cause:** A snapshot of 0.6.0 does not say which exit a repeat confirmed, and a subset without a result counts as passed.
- **Open.** No fix was built. Keeping only exits of at most `complete_up_to` + 1 faults would exclude it, but may lose a finding that was published before the smaller size was complete.
- **Test:** `known-issues/cluster/upgrade-publishes-non-minimal-exit`. The same tester found `upgrade-empties-fault-sets` and `stale-follower-refuses-upgrade` beside it, whose READMEs have the causes.
