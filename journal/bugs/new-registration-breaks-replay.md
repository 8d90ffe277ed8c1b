# A finding replayed on the code of a later registration

- **Found by:** an independent model tester of 0.6.0.
- **Symptom:** After the same command line was registered from the next release's directory, an export of an earlier campaign pinned
  that directory, and `replay` printed NOT REPRODUCED.
- **Cause:** The registry kept one copy for each digest, and the digest leaves out the directory.
- **Fix:** It keeps each distinct registration, and a campaign has the id of its own in a label. A machine that lacks that one uses
  its only registration with the digest, or none. Adding the directory to the digest would refuse workers with other paths.
- **Test:** `TargetRegistryTest.commandInAnotherDirectoryNeverStandsForAnEarlierRegistration`.
