# Concurrent `accept` commands lost each other's entries

- **Found by:** an independent model tester of 0.7.0.
- **Symptom:** Six commands printed "Accepted", and the files had four entries and one pin.
- **Cause:** Each read both files, computed its pin, and replaced them.
- **Fix:** It reads and replaces them under a lock, after it has computed the pin. That is a lock on one empty file for each user in the temporary directory, so commands of two users or machines do not exclude each other.
- **Rejected:** A lock on either file, which the atomic write replaces, and a third file in the user's repository.
- **Test:** `WorseRunsTest.concurrentAcceptCommandsKeepEachOthersEntries` uses threads. The tester's script uses processes.
- **A regression:** Without a usable temporary directory, `accept` exited with 4. It now writes without the lock there. Only the tester's script shows that.
