# An accepted lost charge hid a double charge

- **Found by:** an independent model tester.
- **Symptom:** "charged 0 times" and "charged 2 times" had one id.
- **Cause:** Every number in a check's message or a client's result was masked.
- **Fix:** A 0 before a plural stays in the cause. The first fix kept every 0, so "on shard 0" changed an id between equal nights. Other numbers are **open**, and [no rule can decide them](../finding-ids.md#numbers-in-a-message): keeping those that repeat in the runs of one set was rejected, since a clock or an order number can repeat there and differ in the confirmation, which would prevent a verdict.
- **Test:** `FailedResponsesIT.acceptedCountOfZeroDoesNotCoverACountOfTwo`, `AcceptanceScopeTest`; `ReportKnownIssuesTest.resultsThatDifferOnlyInNonzeroNumbersHaveTwoIds` for the rest.
- **Cost:** Such findings get new ids.

**Closed for the build.** The ids are unchanged, but fault sets and symptoms now decide the exit code (../acceptance-pins.md). `PinnedAcceptancesTest` replaces the expected failures on ids.
