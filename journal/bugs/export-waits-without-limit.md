# An export of a reconstructed verdict waited without limit

- **Found by** a model reviewer, from the code.
- **Symptom:** on a cluster that could not finish the new search, the export never returned and printed nothing.
- **Cause:** it awaited the end of the search that restores the failing sets.
- **Fix:** after 2 minutes it exits with 3, as for any running campaign. The search continues.
- **Test:** `CampaignClientTest.anExportStopsWaitingForASearchThatDoesNotEnd`.
- **Cost:** a longer search needs `ldfi wait` and a second export.
