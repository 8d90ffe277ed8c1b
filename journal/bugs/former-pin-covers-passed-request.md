# A lock file of 0.6.0 covered any count of a request that had passed

- **Found by:** the model that fixed the same bug for the lock files of 0.7.0.
- **Symptom:** A pin of 2 charges for one request covered 3 charges for another, which had passed, and the build stayed green.
- **Cause:** Such a pin has only the runs that its campaign made, so a request that passed looks like one whose failure was predicted.
- **Fix:** Under a pinned set, a request without a pinned run needs a count that the pin has. Otherwise the finding is unproven, with exit code 3. A set without any pinned run stays covered if
  all requests fail alike under it, since one of them failed when it was accepted. That keeps a single request class green, and every system whose counts do not depend on the request.
- **Also:** After a new `ldfi accept`, the former profile still decided, because it had no part. It now belongs to the part that has its sample.
- **Cost:** An unchanged system gets exit code 3 until it is accepted again, if a request that 0.6.0 did not run has a count of its own. No rule avoids that: 0.6.0 wrote byte-identical lock files for the test's mesh in which
  the episode passes and for the one in which it is charged three times. Under either file the second mesh gets exit code 3, and the first 0.
- **Rejected:** Trusting a baseline that has the count. One night without `--accepted` would make a regression trusted.
- **Test:** `PinnedCountsTest.lockFileOfRelease060DoesNotCoverAHigherCountOfARequestThatPassed`, also for a command.
