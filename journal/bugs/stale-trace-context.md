# A call with the trace id of an earlier run was rejected, and the run passed

- **Found by:** an independent model tester.
- **Symptom:** A retry ran on a timer that the first request had started.
- **Cause:** A late call was discarded if its delay exceeded the window, or if it was not the first of its run.
- **Fix:** A call after the window is a coverage gap. If either kind has the trace id of a request without faults, the run during which it came lacks evidence.
  A call whose target, headers or body hold the `${run_id}` of the exclusive run is an attempt of that run, so its defect is a finding. Without that id it equals late work
  in every byte (`ProxyKnownIssuesTest`). Forwarding it would let an earlier run's late call change the state that the current run's check reads.
- **Test:** `RunBoundaryTest`, `HttpRepeatsIT.aCallAfterTheWindowOfItsRunIsACoverageGap` and `aRetryWithTheContextOfAnEarlierRequestIsMissingEvidenceAlsoWithinItsWindow`.
- **Cost:** Such a call first passes for late work, and lengthens the runs up to the window. Runs that share a copy (`concurrency`) cannot tell whose call it is, and are
  repeated alone.
- **Why the rest has no fix:** One service retries the current request's call on a timer that has kept an old context. Another finishes the earlier request's work at that moment. Both send the same bytes at the same time.
  A fault on that call tests the current request in the first, and gives a false finding in the second. Forwarded without a fault, the call stays untested in the first. So no treatment gives both a right verdict.
