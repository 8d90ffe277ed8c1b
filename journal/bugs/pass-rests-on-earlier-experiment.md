# A target command passed on state that an earlier experiment had left

**Found by** an independent model tester. Release 0.6.0 has it too.

**How it showed.** A fallback read the last known price from a module variable, which the run without faults had filled. With one worker the campaign passed, and with four it had a finding. Idempotency keys in a global set hid a
double charge in the same way. Neither target hid an attempt.

**Cause.** Only failures were repeated in a new process.

**Fix.** `ExternalTarget` repeats the first pass with each fault in a new process, which then replaces the old one. A difference is nondeterminism, so the campaign has no verdict.
A second tester hid the cache behind two replicas whose crashes each pass alone, so the first 2 s of repeats now take every pass.
A third showed that further requests then spent those 2 s on faults that had been checked, so the first passes with a fault have 2 s of their own.

**Cost and limits.** A repeat costs the start of a process. All repeats of one machine get 4 s plus a tenth of the elapsed time, so with many faults or a slow start they are a sample, smallest sets first. A pass outside
that sample can still rest on retained state (`known-issues/targets/unsampled-pass-rests-on-retained-state`). [Slow experiments](slow-target-passes-on-retained-state.md) have their own rule.

**Other options.** A new process for every experiment is exact, but the start takes far longer than a run of most targets. Starting new processes without a comparison would give right answers only within the budget, while one
difference shows that no other pass can be trusted.

**Test.** `TargetEvidenceTest.passThatRestsOnAnEarlierExperimentGivesNoPassingVerdict`, and `RetainedStateCheckTest`.
