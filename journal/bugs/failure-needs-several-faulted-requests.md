# A failure that needed faults in several requests was only a warning

- **Found by** a model that read the code.
- **How it showed.** PASS for a pool that leaks a connection with each failed call, and for a check that failed once in a shared window.
- **Cause.** Such a failure was void without any run that showed another cause.
- **Fix.** A new system gets the faults in every request. Only a failed response from which it recovers within the window is excused, since a retry budget must pass. A shared window with a failure is repeated. A failure that does not recur is flaky, unless a delay or another set may have caused it.
- **Test.** `PassEvidenceIT.aLastingFailureThatNeedsTheFaultInSeveralRequestsFailsTheSet` and `aFailureInASharedWindowThatDoesNotRecurIsFlaky`.
- **Cost.** Further runs and up to five windows after such a failure. A breaker that fails requests for longer than `late_window_ms` looks like a leak, and is a finding.
