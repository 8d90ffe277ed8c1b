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
- **Why that has no fix:** One service calls a backup in its first request because the pause has timed out a health check. Another calls it to fill a cache in its database, and fails if that call does.
  If the pause meets both, ldfi records the same first request, and no later request or restart makes the call in either. A further pause that brings the call back proves nothing, since the second service may have
  that fallback too. A pass is right for the first and false for the second, so both get the gap. A new campaign, without the pause, tells them apart.
