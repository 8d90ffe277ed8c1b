# A repeated discovery retracted a correct verdict

- **Found by** an independent model tester.
- **How it showed.** A worker returned from a partition after the verdict, and reported a rare call that the log already had. `no-bug` became `nondeterministic`.
- **Cause.** The log dropped the equal discovery, but the invalidation that followed it had a random id.
- **Fix.** The invalidations for a rare call, an occasional instance, a background call and shared state take their id from their reason.
- **Test.** `RetainedEvidenceIT.workersThatDiscoverOneRareCallIndependentlyLogEqualRestarts`.
- **Cost.** None. A late worker that has found another rare call still retracts the verdict.
