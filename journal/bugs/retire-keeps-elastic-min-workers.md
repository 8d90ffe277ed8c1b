# `cluster retire` did not lower a `min_workers` at its floor

- **Found by:** an independent model tester.
- **Symptom:** An elastic cluster of 4 stayed degraded at `min_workers` 2 after the retirement that `status` advised.
- **Cause:** The floor is half of the configured value, rounded up, which is 2 for both 4 and 3.
- **Fix:** Such a retirement lowers the floor too, until the next `set-min-workers`.
- **Test:** `MembershipTest.eachRetirementLowersAMinWorkersThatTheMembersDoNotMeetByOne`.
