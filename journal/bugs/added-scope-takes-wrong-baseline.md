# An added scope took the baseline of another

- **Found by:** an independent model tester of 0.6.0.
- **Symptom:** The finding stayed `unknown` in a scope that cannot inject it, and the night passed.
- **Cause:** An undivided campaign did not store its scope, and was paired with the last part of its flow.
- **Fix:** `campaign.json` stores flow, scope and given fault. A baseline without a scope's name is given to every scope of its flow.
- **Test:** `PartChainTest.addedScopeLeavesTheBaselineToItsOwnScope`.
