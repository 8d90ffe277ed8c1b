# A handler with 20,000 calls crashed a solver job

Found by an independent model tester.

**How it showed.** A `NegativeArraySizeException`, and `internal-error`.

**Cause.** Each probe repeats the default stubs of all calls of its handler, so the answer exceeded 2 GiB.

**Fix.** `ProbePlanner` counts the bytes as it plans. Past 48 MiB the job is abandoned, and listings find the witnesses.

**Test.** `AnswerSizeTest`.

**Cost.** That campaign is still slow, and stops at its `--max-duration` of 60 s.
