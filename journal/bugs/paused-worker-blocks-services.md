# A paused worker blocked the others of its machine

- **Found by** an independent model tester.
- **How it showed.** No progress and no cause for as long as the pause lasted.
- **Cause.** Every system takes the lock until its first copy has shown that more are safe, and a paused process keeps it.
- **Fix.** The holder writes heartbeats. Without them, a waiting process goes on or, if only one copy may run, reports the cause: the paused process's services are still alive, so going on would be unsound.
- **Test.** `PausedProcessIT.aPausedProcessDoesNotBlockServicesThatMayRunSideBySide`.
- **Cost.** A wait of 20 s.
