# One failure of a check without faults excused it for good

- **Found by:** an independent model tester, by reading the code.
- **Symptom:** A check without `${run_id}` failed once in the baseline. A defect that only a later request shows then got a PASS.
- **Cause:** That one failure marked the check as counting all requests, after which it decided only first requests.
- **Fix:** It must fail on a second new system too.
- **Test:** `CoverageIT.oneFailureWithoutFaultsDoesNotLimitTheCheckToFirstRequests`, with a correct and a defective system.
- **Cost:** One more start for a check that does count all requests.
