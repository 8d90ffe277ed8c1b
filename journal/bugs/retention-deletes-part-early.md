# Retention deleted findings two days after their campaign ended

- **Found by:** an independent model tester of 0.6.0.
- **Symptom:** A part that ended on day 0 was deleted on day 8, although the campaign ended on day 6.
- **Cause:** Each part's age counted from its own end, even while a sibling ran.
- **Fix:** `RetentionRule` takes a group's age from its last part, and deletes all parts or none.
- **Test:** `CampaignGroupTest.retentionCountsFromTheEndOfTheLastPartAndDeletesAllParts`, `GroupSimulationTest`.
