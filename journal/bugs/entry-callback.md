# A callback to the entry service gave findings that no change could remove

- **Found by** an independent model tester.
- **How it showed.** `crash:shop.0` was a finding for a correct system.
- **Cause.** Each called instance offered its crashes, which here also cut ldfi's own request.
- **Fix.** An instance that serves a step offers no `crash`, `hang` or `outage`, and that of the last step no mid-run crash. The root span names those instances.
- **Test.** `CoverageIT.callbackOffersNoCrashOfTheEntryService`.
- **Cost.** A service that a step calls directly no longer gets those faults, also for its other callers.
