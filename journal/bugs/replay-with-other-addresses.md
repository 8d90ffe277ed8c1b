# A finding did not replay if hashed addresses had changed

- **Found by** an independent model tester.
- **Symptom:** The crash of a replica that a caller chose by a hash of its address did not fire in another directory, or while the campaign's ports were taken.
- **Cause:** The [seeded ports](consistent-hash-routing.md) depended on the directory, and nothing helped once they differed.
- **Fix:** The seed is a hash of the services' names. If a crash still meets no call, `AddressRouting` swaps the addresses of the crashed and a called replica, for that experiment alone. So the named instance really is called, and a standby stays idle. Storing the ports was rejected, since they may be taken.
- **Test:** `AddressRoutingIT`. The caller of `CallNamesIT.aCrashThatMeetsNoCallDoesNotContradictItsEarlierFailure` now picks its replica from the list, since it assumed consecutive ports.
- **Cost:** Such an experiment waits for all others of its worker, and runs again with new baselines, as does the crash of a standby in `inject`.

## Several hashed keys

With other ports, the crash could meet the call of another key and pass. Now a passing crash also runs with each other address that the request calls, and a failure counts. One baseline with
swapped addresses shows first whether the routing depends on them, so a quorum pays that once for each process. A failure needs no knowledge of the campaign's ports, so this also covers copies and workers with different ports.

- **Rejected:** storing the ports and ending a replay on others with exit code 3. It gives no answer, and leaves two workers that crash the holder of one key twice.
- **Cost:** each replica of such a service is reported, since any may hold the key.
- **Missed at first:** the confirmation. The logged failure made the next pass with the usual ports flaky, so flaky answers get the swaps too.
