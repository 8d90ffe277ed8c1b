# Services' logs stay after SIGKILL

- **Suspected by** an independent model tester: `ldfi-services-*` stays in the temporary directory, with unmasked logs.
- **Result:** It does stay, but no other user can read it. After SIGKILL under umask 000 its mode was 0700, which `Files.createTempDirectory` sets.
- **Not changed:** Services write to these files themselves, since a pipe would end a daemon when its start command exits. So ldfi masks what it reads from them.
- **Fix:** A watchdog shell deletes the directory once its pipe from the JVM closes (`WatchdogsTest`). A power loss still leaves it.

**Later: the power loss.** A log now loses its name as soon as its command has started, and ldfi reads it through an open descriptor (`LogFile`, `LoggedProcessTest`). The file system frees such a file at its next mount.
No power was cut in a test. What the services write to their scratch directory, and the response that a running check reads, are still named files.
