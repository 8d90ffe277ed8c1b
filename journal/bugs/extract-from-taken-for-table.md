# A column was taken for the table of a query

Found by an independent model tester.

**How it showed.** Two queries with `EXTRACT(EPOCH FROM created_at)` shared a finding id, although their tables differed.

**Cause.** `TableNames` took the first `FROM`.

**Fix.** It skips the expressions in which `FROM` precedes an operand.

**Test.** `TableNamesTest.tableHoldsNoValue`.
