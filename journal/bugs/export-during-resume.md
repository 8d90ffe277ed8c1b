# An export that overlapped a resume mixed two states

- **Found by:** an independent model tester.
- **How it showed:** `result.json` had 2 experiments, and `experiments.jsonl` 382.
- **Cause:** revisions were compared only between the pages of one section.
- **Fix:** a status has a revision, which only increases. The export reads it again after its last section.
- **Test:** `ClientChecksIT.anExportNoticesAResumeAlsoIfTheCampaignHasEndedAgain`.
- **Cost:** one more call.
