# A finding did not replay if routing depended on the ports

- **Found by** an independent model tester.
- **How it showed.** `NOT REPRODUCED: pass` for the crash of a replica that the caller chose by a hash of its address.
- **Cause.** Each process chose random ports for the proxies.
- **Fix.** The search for the proxy ports of replicas starts at a hash of the services file's directory. An alias for the instance was rejected: no run tells a replica that a hash leaves idle from a standby. [A later fix](replay-with-other-addresses.md) covers taken ports and other directories.
- **A second cause.** With only that fix, one campaign ended as `flaky`. The confirmation had passed on another copy, and only a set without an earlier failure was checked for a crash that met no call. Both are now.
- **Test.** `CallNamesIT.replicasHaveTheSameAddressesInAReplay` and `aCrashThatMeetsNoCallDoesNotContradictItsEarlierFailure`.
- **Cost.** A copy with replicas reserves one more block of eight ports.
