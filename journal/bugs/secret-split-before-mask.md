# Parts of secrets reached the reports and the lock file

Found by an independent model tester of 0.6.0, and the SQL and gRPC forms by another.

**How it showed.** With `API_KEY=client7:passphrase`, the statement of a Redis command was `get quota:_:passphrase`, which `ldfi accept` copied into the lock file. After a MySQL
comment such as `# the user's row`, every string of the query was kept. A gRPC step's request was printed as its wire bytes, with a saved card number and a decoded key.

**Cause.** Each text was changed before it was masked: split at its colons, read with the wrong quoting rules, or encoded.

**Fix.** Known secrets are replaced by a number before a command's table and statement are read, and those keep no numbers. The placeholder `${env.NAME}` would have hidden the
table of `${env.TENANT}.orders`. `SqlQuoting` rewrites each dialect's strings and comments in one form where the dialect is still known. One pattern for both could not work, since
`#` and double quotes mean different things in them. A gRPC request is shown as the JSON from which it was encoded, and a response without
the HTML escapes of Protobuf's printer, which hid `token=`.

**Test.** `StatementsTest.secretWithAColonLeavesNoSegment`, `.noStringOfADialectIsKept`, `EntryRequestIT.grpcMessagesAreStoredAsMaskedJson`.

**Cost.** The statement of such a command changes, so its accepted finding must be accepted again.

**The first fix was incomplete.** An apostrophe in a quoted name or in a nested comment still inverted the strings after it. `SqlQuoting` now reads both.
The remaining forms are in [sql-strings-depend-on-session.md](sql-strings-depend-on-session.md).
