# ldfi could kill an unrelated session that had the id of an ended target

**Found by** a model, from reading `ProcessTree`. It was then reproduced in a pid namespace, both for `close` and for a kill of the JVM.

**How it showed.** A command exited, as a `start` command that leaves a daemon does, and its tree stayed open. An unrelated daemon later got that pid, called `setsid` and forked. The end of the tree killed it.

**Cause.** Reuse was recognised only by a live process with that pid. A session whose leader has exited has none.

**Fix.** The watchdog records when the process exits. The kernel reuses an id only after its session is empty, so every member of an unrelated session is younger than that time. The watchdog signals the session only if a
member is older or has the tree's environment variable, and `close` asks the watchdog. The watchdog of a turn had the same mistake: under Bash it killed the pid of a subshell that may have ended long before. It now kills its own group.

**Rejected.** A process that stays in the session would reserve the id. As an orphan it becomes a zombie in a container without an init process, once for each start. The environment variable alone misses `env -i`, and servers
that overwrite their environment with a title. `/proc/uptime` as the clock differs from start times under lxcfs.

**Cost and limits.** A process survives if it starts after the command's exit, lacks the variable, and outlives all older members. As with any `kill`, milliseconds pass between the check and the signal.

**Test.** `ProcessTreeTest.aSessionWithoutALeaderThatReusesThePidGetsNoSignal`. `everyProcessOfTheSessionGetsSigterm` has the sessions that must still end. The change to the turn's watchdog has no failing test.
