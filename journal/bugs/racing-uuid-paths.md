# Racing calls that differed only in a UUID shared one name

- **Found by** an independent model tester.
- **How it showed.** `INCOMPLETE (flaky)` for a deterministic defect.
- **Cause.** Constant UUIDs were masked too, and only bodies and replicas separated calls.
- **Fix.** `RequestFields` finds the header, or the word of the target or body, whose values two runs have in different order. Its key and digest are added to the name.
- **Test.** `CallNamesIT.callsThatSwapGetNamesThatAnotherProcessCanUse`.
- **Cost.** A baseline in which calls of one name overlap has 16 runs instead of 4. The ids of the faults of calls that swap get a suffix.
