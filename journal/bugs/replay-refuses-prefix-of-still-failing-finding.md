# `replay` refused a prefix of a still failing finding

- **Found by** an independent model tester.
- **Symptom:** It said that the campaign had no findings.
- **Cause:** The comparison had its own lookup, by the whole id.
- **Fix:** One lookup covers both lists.
- **Test:** `EarlierFindingsTest.findingThatStillFailsReplaysByAPrefix`.
- **Cost:** None.
