# A fault in a pipelined command also dropped the earlier replies

- **Found by:** an independent model tester.
- **Symptom:** A defect that needs a partial result of a Redis pipeline passed.
- **Cause:** The next bytes of the instance counted as the reply to all waiting commands.
- **Fix:** `PushFramer` counts pending replies: RESP values, and PostgreSQL's `ReadyForQuery`. Those before the faulted command arrive.
  A count that is too high would let the faulted reply pass, so it is a lower bound: zero after `CLIENT REPLY` or `REPLCONF`, and reset by `COPY`.
- **Test:** `PipelineFaultsTest`, `CommandCampaignIT`.
- **Cost and limits:** memcached, MongoDB and MySQL have no reply framer, and keep the old behaviour.
