# An interrupted `cluster up --allow-lossy-upgrade` allowed every later loss

- **Found by:** reading the code, by an independent model tester of 0.6.0.
- **Symptom:** With the marker file that such a command leaves, `ldfi coordinator` opened a log that it should refuse.
- **Cause:** The option reached the coordinators as a file, which a signal kept the command from deleting.
- **Fix:** It is an argument of the coordinators that the command starts.
- **Test:** `LossyUpgradeIT.theLogIsRefusedAndUnchanged`.
