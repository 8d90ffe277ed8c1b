# A received directory made its reader open a cluster

- **Found by:** an independent model tester of 0.6.0, from reading, and then reproduced.
- **Symptom:** `show` opened the cluster directory that `unfinished-run.json` named, if it was outside the output directory. An archive can bring one along, and so choose the addresses to connect to.
- **Cause:** Nothing told the reader's own interrupted run from another's file.
- **Fix:** Each command that is given a cluster directory records its real path in the user's state directory. A reader opens no other, and prints the command that records it.
- **Cost:** Another user, a container with a new home directory, and a run of an earlier release need one `ldfi status --cluster DIR` first.
- **What stays:** A directory can name a cluster that the reader uses. It gets results from there only with a campaign's key, which is random unless `--key` chose it.
- **Test:** `ReceivedDirectoryTest.clusterIsOpenedOnlyAfterTheUserHasNamedIt`.

| rejected, on paper | why |
| --- | --- |
| A marker in the cluster directory | The author of the archive writes that directory too. |
| The owner or the times of the file | Extraction gives it the reader as its owner, and any modification time. |
| The inode of the output directory in the file | It can be guessed, and the runs of earlier releases would have no remedy. |
| `--cluster` on every reading command | The documented `ldfi report DIR` after Ctrl-C would stop working. |
