# A check that failed after a crash was forgotten if ldfi stopped while repeating it

- **Found by** a model that read the code.
- **How it showed.** `no-bug` after a restart of the worker on which a check had failed after a crash.
- **Cause.** A failed check after a lasting fault was not logged, because a resend may still repair it, and the log had no entry for that repair.
- **Fix.** Each failed check is logged with its duration, and so is each explained repair. A logged failure counts unless a run of that set, in any process, was repaired after a similar time.
  An entry for the end of each repeat would make correct systems that resend flaky after most interruptions.
- **Test.** `RetainedEvidenceIT.onlyAResendExplainsTheFailedCheckThatAStoppedProcessHasLogged` and `SharedDiscoveriesIT.oneFailedCheckAfterACrashThatAStoppedWorkerWasRepeatingPreventsAPass`.
- **Cost.** For each such set, at most two log entries for each second of the window.
