# A finding's id changed with the search that ldfi chose

- **Found by** an independent model tester.
- **Symptom:** After an unrelated change, the same failing sets were `new`, and their old id was `unknown`.
- **Cause:** Only the inferred search's model saw that a retry budget ended the call. The comparison matched former ids in one direction.
- **Fix:** [One trace cannot show the cause](../finding-ids.md#one-id-for-both-searches-on-plain-evidence), so the comparison and its reruns match both ways, and the acceptance follows.
- **Test:** `DistinctDefectsTest.acceptedFindingOfTheInferredSearchIsOngoingInTheWholeRunSearch`.
- **Cost:** The id still changes, so without a baseline its entry must be renewed.
