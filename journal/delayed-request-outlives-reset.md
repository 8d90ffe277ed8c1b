# A session expired before a delayed request

- **Found by** an independent model tester.
- **How it showed.** A correct system got a finding with status 401 under an unrelated crash.
- **Cause.** `reset` created a short session one window before the request, and no run without faults had that delay.
- **Fix.** With a `reset`, a failed delayed run gets a delayed control without faults. If that fails too, the run that directly follows a delayed one is judged. Running `reset` after the wait was rejected, because it may need the crashed service.
- **Test.** `LaterRequestsIT.aSessionThatExpiresBeforeADelayedRequestIsNoFailure`.
- **Cost.** One or two windows for each such failure.
