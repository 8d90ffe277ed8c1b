# A named file behind a linked directory was not pinned

Found by an independent model tester.

**How it showed.** With `current -> releases/1`, a change to `../../shared/attempts.conf` left the old PASS standing.

**Cause.** `Path.normalize` removed `current/..` as text, which gave a path that did not exist.

**Fix.** A path is normalized only if it stays the same file. Resolving all links would miss a deployment that changes one. The comparison with the target's open files had
the same mistake, and now uses the real path.

**Test.** `BuildWatchTest.aFileIsNamedAlsoThroughTheParentOfALinkedDirectory` and `aFileThatTheTargetHoldsOpenIsAnInputUnlessItIsOpenForWriting`.
