# A target's child in its own session survived a signal to ldfi

Found by an independent model tester.

**How it showed.** A child started with `setsid` kept running after SIGINT, SIGTERM, SIGHUP or SIGKILL.

**Cause.** After a signal only the watchdog acts, and it matched only the session id.

**Fix.** The watchdog also kills the processes that inherit a random environment variable of the tree, and all descendants of those that it
finds.

**Test.** `ProcessTreeTest.aTreeEndsWhenItsJvmIsKilled`.

**Cost.** Each started process has one more environment variable.

**What failed.** Parent ids alone do not suffice: a target exits at the end of its input, and its child is then an orphan. A daemon that
leaves the session, its parent and its environment has no link to the target that `/proc` shows.
