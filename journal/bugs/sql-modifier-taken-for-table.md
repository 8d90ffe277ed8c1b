# A modifier, an operand or a subquery named the table of a statement

- **Found by:** an independent model tester.
- **Symptom:** `FROM ONLY orders` and `FROM ONLY prices` had the table `ONLY`, so their defects shared an id. So did statements that start with the same scalar subquery,
  or with `SUBSTRING(lower(name) FROM n)`.
- **Cause:** `TableNames` took the first word after a `FROM`, and its pattern for functions allowed no nested parentheses.
- **Fix:** It tracks parentheses, skips modifiers, and names the outer statement's table after that of an earlier subquery.
- **What failed:** Naming [only the outer table](dual-taken-for-table.md).
- **Test:** `TableNamesTest.tableHoldsNoValue`.
