# The next request committed a failed order, and the set passed

- **Found by** an independent model tester.
- **How it showed.** A service returned a pooled PostgreSQL connection without `ROLLBACK` after a failed charge. The next request's `COMMIT` stored the unpaid order. The verdict was PASS.
- **Cause.** Later requests ran the check only with their own run ids.
- **Fix.** With `${run_id}` and no `reset`, a run's check is repeated after its later requests: on each new system, and after the window. The first is needed because
  a pool closes an idle connection within the default window, which rolls the order back. A check that fails that repeat twice without faults is exempt, and the verdict says so.
- **Test.** `LaterRequestsIT.aRunIsCheckedAgainAfterTheNextRequest` and `aCheckThatAcceptsOnlyTheLatestRunIsNoFailure`.
- **Cost.** One more check for each run on a new system, and for each window.
