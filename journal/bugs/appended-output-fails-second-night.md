# A target that appends to a named file was refused on its second night

Found by an independent model tester.

**How it showed.** Exit code 2, because `trace.jsonl` had changed during the campaign. The [check of the build](../one-build.md) introduced
it.

**Cause.** An output was recognized only by its modification time, and the target's buffer was flushed after its first answer.

**Fix.** A file that the target then holds open for writing is an output too.

**Test.** `BuildWatchTest.aFileThatTheTargetHoldsOpenIsAnInputUnlessItIsOpenForWriting`.

**Cost.** One scan of the target's descriptors for each factory.

**What failed.** Looking at the first check of the build: an embedded run has closed its first process by then.
