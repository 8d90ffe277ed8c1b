# A target's daemon survived the normal end of ldfi

Found by an independent model tester.

**How it showed.** A daemon, and the `setsid` child of a target that had exited under a fault, kept running after the campaign.

**Cause.** `ProcessTree.close` finds processes by session and parent. Only the end of the JVM made a watchdog look for the tree's environment variable.

**Fix.** Every target also inherits the variable of one tree that lasts as long as the JVM. Killing daemons in `close` was rejected: other target processes may
share one, as with a build tool's.

**Test.** `TargetDaemonIT`.

**Cost.** Two idle processes for each ldfi process that runs a target command.
