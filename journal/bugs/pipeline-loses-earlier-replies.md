# A fault in a pipelined command also dropped the earlier replies

- **Found by:** an independent model tester.
- **Symptom:** A defect that needs a partial result of a Redis pipeline passed.
- **Cause:** The next bytes of the instance counted as the reply to all waiting commands.
- **Fix:** `PushFramer` counts pending replies: RESP values, and PostgreSQL's `ReadyForQuery`. Those before the faulted command arrive.
  A count that is too high would let the faulted reply pass, so it is a lower bound: zero after `CLIENT REPLY` or `REPLCONF`, and reset by `COPY`.
  It also counts memcached's replies. `MongoReplyFramer` counts messages. `MysqlReplyFramer` counts first packets, since the end of a reply depends on negotiated capabilities.
- **Test:** `PipelineFaultsTest`, `CommandCampaignIT`.
- **What failed:** The first fix counted no command that may get no reply: memcached's with the flag `q`, and `OP_COMPRESSED`, which hides `moreToCome`. `PendingReplies` now matches their
  replies by what they echo: the key, the opaque token or `responseTo`. That fix also took a MySQL row that starts with 0 for an OK packet, so a result of over 255 packets
  counted as several replies. The framer now tracks whether a result set is open. On memcached, MongoDB and MariaDB, a defect that needs two of three replies passed before and is found now,
  and its correct twin passes.
- **Cost and limits:** The reply to a quiet read without `k` or `O` cannot be attributed, nor can a MySQL reply that may end at its 256th packet. A fault behind either opens the gap
  `unattributed-reply`. A gap for quiet writes too was rejected: clients pipeline those routinely, and they are answered only on an error. A column definition can end only the reply to a prepare, so wide results are now counted exactly.
