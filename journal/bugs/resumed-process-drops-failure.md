# One failure after a crashed process had resumed was dropped

- **Found by** a model that read the code.
- **How it showed.** A crash passed without a notice, although every fifth repeated check after it failed.
- **Cause.** `CrashRecovery.requireRestarts` ended the run and had it repeated with a real restart. The failure never reached the `FailureLog`, so the usual passes sufficed.
- **Fix.** The process resumes once more. A failure right after that confirms the cause. Otherwise the failure is void: 44 passes, whose checks are repeated too, must refute it, or five windows if it came in one.
- **Test.** `RetainedEvidenceIT.aFailureAfterACrashedProcessHasResumedNeedsARefutation`. `CrashedInstanceIT` has the correct twins.
- **Cost.** One more run and restart for each set that crashes a process that does not reconnect to its database.
  Requiring the 44 passes there too made two correct systems of `CrashedInstanceIT` exceed their four minutes.
