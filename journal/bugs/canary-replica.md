# A failure that depends on the number of the request was flaky

- **Found by** an independent model tester.
- **Symptom:** `INCOMPLETE (flaky)` for two deterministic defects: in a canary replica to which nginx sends one request in ten, and in a failover that does not wrap around from the last position of a round robin that only faults reveal.
- **Cause:** A control run on a new system, after as many requests, reproduced the failure. It was then counted in a phase that stands for all later requests, beside the passes of other request numbers.
- **Fix:** The control run repeats while it fails. Five failures from that one state decide the set. A phase for each replica was rejected: it costs windows under random routing, and no request without faults shows the second cursor.
- **A second cause.** With only that, the campaign was still flaky: the confirmation ended at its first passes, which contradicted the earlier failures. It now waits up to 44 passes for the failure.
- **Test:** `RareCallsIT.aFaultThatFailsOnlyTheRequestsOfACanaryIsAViolation`.
- **Cost:** Four more restarts for such a set. Its repeats must still meet the failure once, so a slow set can miss it at the rate that the verdict states.
