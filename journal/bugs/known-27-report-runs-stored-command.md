# `report` ran the command in campaign.json

- **Found by** an independent model tester.
- **Symptom:** It did so without a warning if diagnoses.json was absent.
- **Cause:** It opened the pinned target for missing traces.
- **Fix:** It runs only a target that its command line names.
- **Test:** `EarlierFindingsTest.reportRunsOnlyACommandThatItIsGiven`.
- **Cost:** Missing diagnoses need `--target-command` or `--services`.
