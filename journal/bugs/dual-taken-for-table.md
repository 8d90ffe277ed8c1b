# `dual` was taken for the table of a query

- **Found by:** an independent model tester.
- **Symptom:** Defects behind `SELECT EXISTS (SELECT 1 FROM charges) FROM dual` and the same query on `refunds` shared an id, so accepting one hid the other.
- **Cause:** An [earlier fix](sql-modifier-taken-for-table.md) named only the outer statement's table.
- **Fix:** The id holds both tables, as in `charges+dual`, since either may be common to many statements.
- **Test:** `TableNamesTest.tableHoldsNoValue`.
