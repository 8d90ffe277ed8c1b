# All exits of one real service shared an id

- **Found by:** an independent model tester.
- **Symptom:** An exit after a failed charge and one after a failed refund were one finding and one problem.
- **Cause:** The cause held only the process.
- **Fix:** It names the faulted calls, as for [a target command](target-exits-share-one-id.md). At first, the part with only crashes lost the acceptance of 0.3.0, because its faults were compared with an endpoint.
- **Test:** `FailedResponsesIT.exitsOfOneServiceUnderTheFaultsOfTwoCallsAreTwoProblems`.
- **Cost:** One exit that several calls trigger has several findings.
