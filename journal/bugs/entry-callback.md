# A callback to the entry service gave findings that no change could remove

- **Found by** an independent model tester.
- **How it showed.** `crash:shop.0` was a finding for a correct system.
- **Cause.** Each called instance offered its crashes, which here also cut ldfi's own request.
- **Fix.** A crash [spares the steps](entry-instance-offers-no-crash.md), and the instance of the last step offers no mid-run crash. The root span names those instances.
- **Test.** `CoverageIT.callbackOffersNoCrashOfTheEntryService`.
- **Cost.** That instance gets no mid-run crash, also for its other callers.
