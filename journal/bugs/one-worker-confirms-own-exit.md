# One broken worker confirmed its own exit while another member was paused

- **Found by:** an independent model tester.
- **How it showed:** 21 attempts on one worker gave `bugs-found`.
- **Cause:** the retry policy considered live sessions and not members, and ten failures on one worker sufficed.
- **Fix:** that of [one-machine-confirms-own-exit.md](one-machine-confirms-own-exit.md), which considers members.
- **Test:** `ReportAcceptanceTest.aTargetThatExitsOnlyOnOneWorkerGivesNoFinding`.
- **Cost:** the task waits until the paused member returns or is evicted.
