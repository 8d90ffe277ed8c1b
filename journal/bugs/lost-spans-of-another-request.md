# A set that lost its spans had one cause for all requests

Found by an independent model tester's checker.

**How it showed.** In one of 5,100 random meshes, a partition failed the telemetry export of two requests for different causes, and only one finding appeared.

**Cause.** Lineage predicted one cause for both requests. When the confirming run showed another, `FindingTable` moved the set to it for all of them. The first
guess, `FailureReporter`, was wrong.

**Fix.** The run moves the set only for its own request class. The other classes keep the prediction until their own runs.

**Test.** `DistinctDefectsTest.setThatLosesOtherSpansForAnotherRequestHasAFindingForEach`.

**Cost.** Such a set runs once for each request class.
