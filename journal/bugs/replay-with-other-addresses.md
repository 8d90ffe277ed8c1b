# A finding did not replay if hashed addresses had changed

- **Found by** an independent model tester.
- **Symptom:** The crash of a replica that a caller chose by a hash of its address did not fire in another directory, or while the campaign's ports were taken.
- **Cause:** The [seeded ports](consistent-hash-routing.md) depended on the directory, and nothing helped once they differed.
- **Fix:** The seed is a hash of the services' names. If a crash still meets no call, `AddressRouting` swaps the addresses of the crashed and a called replica, for that experiment alone. So the named instance really is called, and a standby stays idle. Storing the ports was rejected, since they may be taken.
- **Test:** `AddressRoutingIT`. The caller of `CallNamesIT.aCrashThatMeetsNoCallDoesNotContradictItsEarlierFailure` now picks its replica from the list, since it assumed consecutive ports.
- **Cost:** Such an experiment waits for all others of its worker, and runs again with new baselines, as does the crash of a standby in `inject`.

## Open

- With several hashed keys and other ports, the crash can meet the call of another key and pass. A target cannot tell that from a fix, as a crash names no call.
- For that reason a cluster accepts only failures from swapped addresses. A correct system is flaky if its workers have different ports, as those of one machine do.

`AddressRoutingIT` has an expected failure for each.
