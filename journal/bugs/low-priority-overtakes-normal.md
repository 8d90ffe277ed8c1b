# `low` overtook `normal` beside a waiting campaign

- **Found by:** an independent model tester of 0.6.0.
- **Symptom:** Beside a `high` campaign between two rounds, `low` got five times the worker time of `normal`.
- **Cause:** Both reservations refused `normal` and admitted `low`, which then took the reserved slots. The second one did so beside a
  `normal` campaign too.
- **Fix:** A slot that is reserved from one priority is reserved from the lower ones.
- **Test:** `TenantShareTest.aLowPriorityTakesNoSlotThatIsReservedFromANormalOne`, whose ratios were 0.26 and 1.5 before, where 8 is
  expected.
