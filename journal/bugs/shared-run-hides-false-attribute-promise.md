# A shared run hid a false `attributes_traced` promise

**Found by** an independent model tester of [shared runs](../shared-incomplete-runs.md), which caused it.

**How it showed.** A target command's export made a third attempt for one of 200 regions, without an `attribute_test` span. The campaign listed nine sets for that region, which all pass. Release 0.6.0 had run each
of them for each class, and so exposed the promise.

**Cause.** Two runs of a set that loses its spans stood for all classes with the same recorded inputs.

**Fix.** Only a mesh shares such runs, since ldfi's own interpreter records each read of the request. A target command runs the set for each class again, as in 0.6.0, and at that release's cost.

No larger audit would do. For any class and set that did not run, some target differs only there and gives the campaign the same answers. One run for each class would miss a read that only some of the sets reach,
and still take 328 waves for 65,536 classes.

**Test.** `SharedRunsTest.targetCommandWhoseExportReadsOneRequestWithoutASpanGetsTheExactAnswer`.
