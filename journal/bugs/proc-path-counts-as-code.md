# A command that named /proc ended its campaign as mixed-versions

- **Found by:** a model, while writing a test.
- **Symptom:** A `reset` with `/proc/$pid/cmdline` gave "/proc/1016/cwd/check-delivery.sh has changed".
- **Cause:** `/proc/` counted as a named directory, and links to the directory of every process.
- **Fix:** Paths in /proc and /sys are no part of a build.
- **Test:** `BuildWatchTest.kernelFilesAreNoPartOfABuild`.
- **Cost:** None.
