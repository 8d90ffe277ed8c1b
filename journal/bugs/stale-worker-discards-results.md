# A worker with another build restarted the search

- **Found by** a model that read the code, and an independent model tester.
- **How it showed.** Under `--target-version`, a stale worker joined, and all counted results were discarded.
- **Cause.** Only targets knew the build of a discovery, and the coordinators applied it before any check of its worker.
- **Fix.** A discovery names its version. Those of another build or of a retired worker invalidate nothing.
- **Test.** `ReportAcceptanceTest.aDiscoveryOfAnotherBuildRestartsNoSearch` and `aDiscoveryOfARetiredWorkerRestartsNoSearch`.
- **Cost.** Format 4 gains a field.
