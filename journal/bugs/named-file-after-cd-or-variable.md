# A file that is named after `cd` or through a variable was not pinned

Found by an independent model tester.

**How it showed.** `cd app && python3 target.py rules.json` resumed over a changed `rules.json`, and passed.

**Cause.** Words were resolved only against the working directory, and only `$PWD` was expanded.

**Fix.** `NamedPaths` follows `cd`, and expands `~`, the environment and the assignments of the command.

**Test.** `BuildWatchTest.aFileIsNamedAlsoAfterCdOrThroughAVariable`.

**Cost.** None. A name that only a glob or another command yields is still not seen.
