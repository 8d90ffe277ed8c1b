# Racing calls that differed only in a header shared one name

- **Found by** an independent model tester.
- **How it showed.** `INCOMPLETE (flaky)` for a wrong retry of one of two byte ranges.
- **Cause.** Headers never separated calls.
- **Fix.** As for [racing-uuid-paths](racing-uuid-paths.md).
- **Test.** `CallNamesIT.callsThatSwapGetNamesThatAnotherProcessCanUse`.
- **Cost.** A baseline in which calls of one name overlap has 16 runs instead of 4. The ids of the faults of calls that swap get a suffix.
