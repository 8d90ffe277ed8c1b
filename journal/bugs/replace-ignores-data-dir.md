# `replace` and `up` ignored `--data-dir`

- **Found by:** an independent model tester.
- **Symptom:** They restarted every coordinator on an empty default directory, and reported a healthy cluster.
- **Cause:** Only `restore` read `run/NAME.data-dir`.
- **Fix:** A node without `--data-dir` uses the recorded directory, and so does `replace`. The record is written atomically. With a
  read-only cluster directory, which has no records, `replace` only prints the steps.
- **Test:** `EmptyDisksIT.replaceRestartsEachCoordinatorWithItsDataDirectory`.
- **Cost:** Returning to the default directory needs `--data-dir` once.
