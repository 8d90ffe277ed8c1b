# A slash in a call's name crashed inference

Found by an independent model tester.

**How it showed.** Calls named `GET /tiles/N` ended the campaign with `internal-error`.

**Cause.** `Invocation.findStub` took any path with a slash for a nested attempt. `Routing` made the same mistake, and built a wrong path for the probe of a retry.
So did the depth limit of inference, and four places in the reports.

**Fix.** `findStub` no longer looks for a slash. `Routing` replaces the known name. The others use `Invocation.splitPath`, which splits only after an attempt number, or the known paths of handlers.

**Test.** `UnusualTargetTest`, `RoutingTest`. No test reads the reports of such a campaign.

**Cost.** None.

The finder still splits at each slash; that affects only the order of its trials. The other places that split get the names of meshes or of real services.
