# A locale that is not installed corrupted the input of a check

Found by an independent model tester.

**How it showed.** The check looked for `Jos?`, found no double charge, and passed.

**Cause.** Java falls back to ASCII for commands and their environment. The launcher replaced only the names `C` and `POSIX`.

**Fix.** The launcher also selects `C.UTF-8` when `locale` reports an error.

**Test.** `LauncherIT.aCommandKeepsItsTextInALocaleThatIsNotInstalled`.

**Cost.** One short process for each command.
