# A crashed instance went on making calls

- **Found by** an independent model tester.
- **How it showed.** PASS for an order service that loses a mail, with OpenTelemetry's B3 propagator.
- **Cause.** That propagator passes on only the trace id, so the proxy did not know who made a call.
- **Fix.** Once such a call has been seen, runs with a mid-run crash tag the upper 64 bits of the trace id for each called instance. Calls with the tag of a crashed instance are rejected.
- **Test.** `StreamCoverageTest.crashedInstanceThatPassesOnOnlyTheTraceIdMakesNoFurtherCall`.
- **Cost.** In those runs, instances see different upper halves of the trace id. Paths and finding ids are unchanged.
- **Notes.** A tracer that keeps only 64 bits and no parent id passes nothing on that could carry the tag.
