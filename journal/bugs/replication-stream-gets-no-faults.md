# A replication stream got no faults

- **Found by:** an independent model tester.
- **Symptom:** A consumer of PostgreSQL's logical replication that mishandled a lost change passed, without a gap.
- **Cause:** In a known protocol, only notifications and published messages counted as pushes.
- **Fix:** `XLogData` is a push. After `PSYNC`, `SYNC`, `MONITOR` or a binlog dump, the instance's bytes are pushes as in an unknown protocol. Keepalives of PostgreSQL and `REPLCONF ACK` are no attempts.
- **Test:** `CommandCoverageTest`.
- **Cost and limits:** More points. Changes of Redis or MySQL that share a packet are one attempt.
