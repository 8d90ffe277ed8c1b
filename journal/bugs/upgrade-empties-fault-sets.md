# `fault-sets` printed nothing for an inherited finding

- **Found by:** an independent model tester.
- **Symptom:** After an upgrade, a `cancel` and an `export`, the result named a finding, and `fault-sets --finding` printed no set.
- **Cause:** The status lists inherited findings, but the failing sets came from the new search alone. The findings of a replaced strategy had the same gap.
- **Fix:** The client adds each listed finding's representative that the exported sets lack. The coordinator's list of sets is append-only, and a resume would have had to retract an addition there.
- **Test:** `LossyUpgradeIT.aFindingWithoutAnAnswerIsKeptOrItsLogIsRefused`, on a data directory of 0.6.0.
