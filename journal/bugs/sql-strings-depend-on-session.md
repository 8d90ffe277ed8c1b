# SQL strings reached the reports with some session settings

Found by an independent model tester. The prepared statements were found while fixing it.

**How it showed.** With `NO_BACKSLASH_ESCAPES`, a value that ended in a backslash left the later strings of the statement unmasked. So did `\'` with PostgreSQL's
`standard_conforming_strings = off`. `TRIM(... FROM "value")` kept its value, and each execution of a prepared MySQL statement kept its strings in double quotes.

**Cause.** `SqlQuoting` assumed each server's default, and took a double-quoted word after any `FROM` for a table. The prepared text was stored before `SqlQuoting` saw it.

**Fix.** If the two syntaxes read a text differently, the one without a lexical error counts. If that does not decide, everything from the first difference on is masked. `FROM` precedes a name only
in a query. The prepared text is stored in its rewritten form.

**Rejected.** Following the servers' status flags needs a parser of OK packets and one of `ParameterStatus`, and is wrong for a statement that is sent before the reply to its `SET`.

**Test.** `StatementsTest.noStringOfADialectIsKept`, `.noRandomStringIsKeptWithOrWithoutBackslashEscapes`, `.preparedMysqlStatementKeepsNoString`.

**Cost.** The statement of such a command changes, so its accepted finding must be accepted again. An undecided text, such as one with `'\' # '`, loses the rest of its statement.
