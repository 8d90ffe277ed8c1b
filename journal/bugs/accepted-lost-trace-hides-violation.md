# An accepted lost trace context or exit hid a failed check (open for exits)

- **Found by** an independent model tester.
- **How it showed.** A night with a new double charge exited with 0, and no file mentioned it.
- **Cause.** The check ran after a failed response, but not after a call without trace context or an exit.
- **Fix.** It also runs after such a call. Its reason joins that of the missing evidence, and so changes the finding's id.
- **Test.** `CombinedFailuresIT.aViolationBesideALostTraceContextHasItsOwnId`.
- **Cost.** Such a finding gets a new id if its check fails.
- **Open.** A check that asks the exited process fails with it, and an exit shows now in the run and now in its window. The same rule would so give one defect two ids, and was not tried.
  A call that loses its context only in the window also ends the checks. `aViolationBesideAnExitHasItsOwnId` is the expected failure.
