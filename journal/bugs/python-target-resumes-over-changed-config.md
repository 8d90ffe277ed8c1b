# A command resumed over a changed configuration file

- **Found by:** an independent model tester.
- **Symptom:** A pass from the results of two configurations.
- **Cause:** A script's nearby code was only the files of its type.
- **Fix:** A resume also compares the configuration files beside a named program. The Python digest now tells standard modules by their location, not their name, and `accepted.yml` is no code.
- **Test:** `ChangingTargetTest.aCampaignResumesOnlyOverAnUnchangedFileThatNoCommandNames`, `BuildWatchTest`.
- **Cost:** An edit of an unrelated file there starts the search again. A cluster still compares only named files.
