# A poll with a cursor prevented a verdict

- **Found by:** an independent model tester.
- **Symptom:** Every run of a correct system that polls `XREAD` lasted until its timeout. 0.3.0 passed it.
- **Cause:** The cursor is constant in an idle system, so only that value was learned.
- **Fix:** If other values replace the idle one for two periods, before any fault, only the poll's words are compared (`CursorPolls`). Comparing only words from the start would hide a request's `GET user:2` behind a poll of `GET user:1`.
- **Test:** `CommandCampaignIT`, `VaryingPollTest`.
- **Cost and limits:** The search may start again once.
