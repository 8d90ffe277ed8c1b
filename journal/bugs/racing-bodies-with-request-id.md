# Racing calls with a request id in their bodies shared one name

- **Found by** an independent model tester.
- **How it showed.** `INCOMPLETE (flaky)` for two JSON-RPC calls, of which one had no fallback.
- **Cause.** The digest of the whole body varied with the id, and was masked.
- **Fix.** As for [racing-uuid-paths](racing-uuid-paths.md).
- **Test.** `CallNamesIT.callsThatSwapGetNamesThatAnotherProcessCanUse`.
- **Cost.** A baseline in which calls of one name overlap has 16 runs instead of 4. The ids of the faults of calls that swap get a suffix.
