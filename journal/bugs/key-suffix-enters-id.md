# A generated id in a key entered a finding id

- **Found by:** an independent model tester.
- **Symptom:** If the request had an attribute with the value `session`, a defect behind `GET session:<random letters>` had a new id each night.
- **Cause:** An [earlier fix](key-prefix-value-changes-id.md) masked the prefix, and took any next segment without a digit for a name.
- **Fix:** `Baseline` applies the mask only if another run without faults has the resulting table too.
- **Test:** `BaselineTest`, `CommandCampaignIT.commandsOnDifferentTablesGiveDifferentFindings`.
- **Limits:** A key that only runs with faults use keeps the user's name (an expected failure in `BaselineTest`).
