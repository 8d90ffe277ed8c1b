# An accepted lost trace context or exit hid a failed check

- **Found by** an independent model tester.
- **How it showed.** A night with a new double charge exited with 0, and no file mentioned it.
- **Cause.** An exit, a call without trace context, a failed later request or a handler that did not end skipped the check, or ended its repeats.
- **Fix.** Such a set runs again on a new system, and the check runs at the end of the window. An instance that exits is restarted once, since the check may ask it. So it does not
  matter whether the first failure showed in the run or in its window. After an exit, the violation joins the reason, and is the `result` of the cause.
- **Races that the test found.** An exit during a check was reported as that check's connection error. ldfi now looks for an exit after a failed check too, and prefers a repeat that saw one.
  The first fix also joined the reasons after a late untraced call, which made the set flaky: a run that sees the violation first never sees the call. A failed check now
  [gets a window too](accepted-check-hides-exit.md), so both orders give the joined reason.
- **Test.** `CombinedFailuresIT`. The handler that does not end has no test.
- **Cost.** With a check, such a set takes one more window, or `repeats` of them if the check fails. It then has a new id.
