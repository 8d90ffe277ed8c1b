# An upgrade merged the findings of an inferred search

- **Found by:** an independent model tester.
- **Symptom:** After an upgrade of killed coordinators, four findings became three, with other ids.
- **Cause:** The log holds the traced causes, and the search grouped by those of its model.
- **Fix:** A campaign of 0.3.0 with probes and findings counts as running, unless its history shows structured evidence.
- **Test:** `EndRecordTest.aVerdictWithFindingsOfTheInferredSearchIsSearchedAgain`.
- **Cost:** Its verdict and findings return only after a new search.
