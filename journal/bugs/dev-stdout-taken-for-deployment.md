# A named `/dev/stdout` was taken for a deployment

Found by an independent model tester.

**How it showed.** With ldfi's output in a file, a start command that named `/dev/stderr` gave exit code 2. 0.3.0 passed.

**Cause.** ldfi resolved that name in its own process, and pinned its own output.

**Fix.** `NamedPaths` skips the standard streams and `/dev/fd`, as it does `/proc`. A file in `/dev/shm` still counts.

**Test.** `BuildWatchTest.kernelFilesAreNoPartOfABuild`.
