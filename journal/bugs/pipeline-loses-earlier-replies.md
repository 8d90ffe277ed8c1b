# A fault in a pipelined command also dropped the earlier replies

- **Found by:** an independent model tester.
- **Symptom:** A defect that needs a partial result of a Redis pipeline passed.
- **Cause:** The next bytes of the instance counted as the reply to all waiting commands.
- **Fix:** `PushFramer` counts pending replies: RESP values, and PostgreSQL's `ReadyForQuery`. Those before the faulted command arrive.
  A count that is too high would let the faulted reply pass, so it is a lower bound: zero after `CLIENT REPLY` or `REPLCONF`, and reset by `COPY`.
  It also counts memcached's replies. `MongoReplyFramer` counts messages. `MysqlReplyFramer` counts first packets, since the end of a reply depends on negotiated capabilities.
- **Test:** `PipelineFaultsTest`, `CommandCampaignIT`.
- **Cost and limits:** A command that may get no reply is not counted: memcached's with the flag `q`, and `OP_COMPRESSED`, which hides `moreToCome`. Its reply is lost with the fault
  (an expected failure in `PipelineFaultsTest`). A quiet command's reply need not name its key, so it cannot be attributed.
  A binary MySQL row starts as an OK packet does, so a prepared statement's result of over 255 packets counts as several replies (an expected failure too).
