# A rerun counted on another build with the same version

- **Found by:** a model, by reading the code.
- **Symptom:** A deployment after the search could resolve an earlier finding.
- **Cause:** Reruns compared only `version`.
- **Fix:** They compare all ids and checksums. A campaign's summary holds them.
- **Test:** `EarlierFindingsTest.rerunOrSearchOnAnotherBuildIsNoAnswer`.
- **Cost:** None measured.
