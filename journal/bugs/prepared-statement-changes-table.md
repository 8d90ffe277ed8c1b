# Later executions of a prepared statement had another table

- **Found by:** a model that followed a lead.
- **Symptom:** With MariaDB's Node.js connector, a fault in the second execution of a statement on `orders` joined the finding on `prices`.
- **Cause:** The statement's id was read only from the next bytes of the server. In a pipeline these answer an earlier command, so the text was lost and the latest statement stood in.
  The cache of statements was also emptied at 1,000 entries, after which a PostgreSQL statement changed its name to `execute`.
- **Fix:** `MysqlReplyFramer` pairs each reply with its command. The cache evicts the least recently used statement.
- **Test:** `PreparedStatementsTest`.
- **Limits:** A statement is still forgotten if its connection uses 1,000 others in between. MySQL's `prepare` and `execute` are different calls, each with its own finding.
