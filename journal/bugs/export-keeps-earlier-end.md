# An export of a reconstructed campaign kept the result of an earlier end

- **Found by** a model reviewer, from the code.
- **Symptom:** `export` reported success, and left a result with fewer experiments than the campaign had.
- **Cause:** a stored result counted as the same end if it had the stop reason and as many findings.
- **Fix:** it must also have as many experiments.
- **Test:** `StoredCoordinatorIT.aReconstructedEndReplacesOnlyTheResultOfAnEarlierEnd`.
- **Cost:** none.
