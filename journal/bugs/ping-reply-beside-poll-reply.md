# The reply to a ping made a poll's reply a delivery

- **Found by:** a model that tested a correct ioredis client with a poll of every second and a ping of every other.
- **Symptom:** `reset:cache.0.tcp.receive@1` never fired, so the campaign was flaky.
- **Cause:** Both replies shared a packet, which differed from the poll's reply in the idle system.
- **Fix:** `PONG` at either end of a packet is no part of the reply that is compared.
- **Test:** `BackgroundCommandTest.replyToAPingBesideThatToAPollIsNoDelivery`.
