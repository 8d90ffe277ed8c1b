# A first run without an answer restarted a resumable search

- **Found by** a model developer, while reproducing a model's lead that a signal at start-up prints "no usable answer".
- **Symptom:** after SIGTERM during the start of the services, `run` and `inject` blamed the target. A resuming `run` also moved its results to `earlier-1`, so the next
  one started again. So did any other failure of the first run.
- **Cause:** `run` continued after that failure, and `BuildPin` took the missing answer for a target without a version.
- **Fix:** a signal ends the command without a message. After another failure, an unfinished campaign with a pinned version stays unchanged, and the exit code is 3.
- **Tests:** `LauncherIT.signalBeforeTheServicesListenIsNoFailureOfTheTarget` and `ChangingTargetTest.aFirstRunWithoutAnAnswerLeavesTheCampaignResumable`.
- **Cost:** a resume whose first run fails only once must be repeated.
