# A pause during the baseline left a correct system without a verdict

- **Found by** an independent model tester.
- **Symptom:** after 5 s of SIGSTOP, health checks sent the next requests to a fallback. A fault in that call then never fired, and the campaign ended as `flaky`.
- **Cause:** only failures were void after a pause, so the passing runs made the fallback an injection point of the run without faults.
- **Fix:** a baseline that contains or follows a pause is recorded again after a restart, as one with a stray timeout is. If a service cannot restart, ldfi also waits a window.
- **Test:** `PausedProcessIT.aFallbackAfterAPauseIsNoPartOfTheBaseline`.
- **Cost:** up to two more recordings. The third counts in any case, so that a process that keeps pausing makes progress.
- **An incomplete first fix:** it counted all starts, of which a cumulative check uses two. Another independent model tester found that (pause-with-cumulative-check).
  Pauses now have their own count, and the test has that case.
- **Open:** if only the very first request falls back, its call is a coverage gap (`aFallbackAfterAPauseInTheVeryFirstRequestIsNoCoverageGap`, expected to fail).
  Ignoring that request would also ignore a call that a persistent cache saves afterwards, which could give a false pass.
