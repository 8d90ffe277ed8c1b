# A Python target's temporary files and logs were pinned

Found by an independent model tester.

**How it showed.** Each answer rewrote a growing pin, so a campaign of 35 s exceeded a budget of 70 s. A log that the target created later made a resume start
again.

**Cause.** A fix for optional data files pinned every absent path that the target had opened.

**Fix.** The library leaves out what a run has created and deleted, and an absent `*.log` is not pinned. Any other file that was absent and has appeared still
makes a resume start again, since the target reads it.

**Test.** `BuildWatchTest.thePythonLibraryReportsNoTemporaryFile` and `anAbsentLogIsNotPinned`.
