# A resumed part crashed the next night's warm start

- **Found by:** an independent model tester of 0.6.0.
- **Symptom:** `IndexOutOfBoundsException` in `WarmStart.addGuesses`.
- **Cause:** `campaign.json` came from the resuming command, and the lineage refers to the warm start of the logged definition.
- **Fix:** An export replaces the manifest together with the result. An index past the list in a directory of 0.6.0 gives no guess.
- **Test:** `CampaignDriverTest.partOfAResumeStoresTheWarmStartOfItsLoggedDefinition`.
