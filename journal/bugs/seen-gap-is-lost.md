# A coverage gap was lost on a cluster and in a resume

Found by an independent model tester.

**How it showed.** A retry came after the window. A local campaign was `incomplete`, but two workers gave PASS, and so did the resume of a campaign that had printed the gap.

**Cause.** A gap reached the log only with the next counted result of its own process. An idle worker did not even read its late calls.

**Fix.** `CoverageGaps` polls the proxies every 100 ms, and logs each gap as a discovery, which all workers and a resume adopt. The coordinator also counts one that follows the last result.

**Test.** `HttpRepeatsIT.theGapThatAnIdleWorkerSeesReachesTheAnswersOfAnother` and `ReportAcceptanceTest.aGapThatNoResultCarriesPreventsTheVerdictOfItsSearch`.

**Cost.** One thread for each target.
