# `explain` said that a passing set fails

- **Found by** an independent model tester.
- **Symptom:** It did so for a set with a failing subset.
- **Cause:** It assumed that a further fault never helps.
- **Fix:** A proper superset that neither ran nor is predicted is unknown.
- **Test:** `UnknownAnswersTest.supersetOfAFailingSetThatDidNotRunIsUnknown`.
- **Cost:** Exit code 3 in place of 1.
