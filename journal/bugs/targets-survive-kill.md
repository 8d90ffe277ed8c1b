# Target processes survived a kill of ldfi

Found by an independent model tester.

**How it showed.** After SIGKILL to ldfi's process group, or with a target under `timeout`.

**Cause.** The watchdog was in ldfi's group, and signalled only the target's first group.

**Fix.** The watchdog has a session of its own, and kills every process of the target's session.

**Test.** `ProcessTreeTest.aTreeEndsWhenItsJvmIsKilled`.

**Cost.** Each start waits until its watchdog runs.
