# A key gave one registered command the PASS of another

- **Found by:** an independent model tester of 0.6.0.
- **Symptom:** Two teams registered the same command line in two directories, and submitted with the same key. The second got the
  first's campaign, and passed without an experiment.
- **Cause:** The state machine compared only the digests, which leave out a command's or a services file's directory.
- **Fix:** It also compares the names of two registered targets. The digest stays, since the directory differs between machines.
- **Test:** `CampaignGroupTest.aKeyIsRefusedForAnotherRegisteredTargetWithTheSameCommandLine`.
