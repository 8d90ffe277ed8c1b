# Defects behind different queries shared a finding id

- **Found by:** a model that followed a lead.
- **Symptom:** Defects behind `SELECT`s of two tables, with the same wrong response, got one id. Accepting one hid the other.
- **Cause:** A command is named by its keyword, and an id leaves out the attempt's number, so that retries share it.
- **Fix:** The attempt's span carries its first table, its collection or its key's prefix, which ends the cause's subject. Fault ids do not change, so stored findings replay. The old id is a former id.
- **Test:** `CommandCampaignIT.commandsOnDifferentTablesGiveDifferentFindings`, `TableNamesTest`.
- **What failed:** A `crash` at first got the table if all commands of that name had the same. An unrelated query then changed its id. A digest of the whole statement would change with each new column.
- **Cost and limits:** A `crash` shows no command and keeps the old id, so one defect can be two findings. Two queries of one table, and keys without a prefix, still share an id.
- **Closed for the build:** The pin holds the statement of each faulted command (../acceptance-pins.md). `PinnedAcceptancesIT` replaces the expected failure on ids.
