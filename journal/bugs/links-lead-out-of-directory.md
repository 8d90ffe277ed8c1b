# `show` and `report` wrote outside a received directory

Found by an independent model tester of 0.6.0.

**How it showed.** With `new-result.tmp -> ../own` in an interrupted directory, `ldfi show` deleted another campaign's results. A link named `lock` created a file, and a link as a
part's directory had another campaign's reports rewritten. An edited finding id added a shell command to the printed replay command.

**Cause.** A reading command recovers an interrupted run, and so becomes a writer. It reused staging directories with fixed names, and ids were not validated.

**Fix.** Every writer takes the directory's lock in `OutputFiles`, which first refuses links and special files under the names that ldfi writes through. Results and reports need no
check, since a rename replaces a link. Refusing every link would have broken the user's own files in the directory, and stores that link to their artifacts. Readers open only regular files,
and parse them as streams. Ids are validated when their records are built.

**Test.** `ReceivedDirectoryTest`: ten reading commands on both layouts.

**Open.** A process that changes the directory during a command can still race the check. The cluster directory that `unfinished-run.json` names is not checked.
