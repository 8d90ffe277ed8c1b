# A BullMQ producer and worker got no verdict

- **Found by:** an independent model tester.
- **Symptom:** A coverage gap on `cache.0.tcp.receive` or `cache.0.tcp.hset` for a correct system.
- **Cause:** The commands of BullMQ's start go on after the service is ready, and met the first run. The worker's commands for a job equal its polls.
- **Fix:** A run waits for a pause of 250 ms on each new connection. The reply to a non-blocking Redis command from before the run is no attempt. Polls that the request causes are [attempts](request-message-resembles-ping-or-poll.md).
- **Test:** `VaryingPollTest`.
- **Cost and limits:** Up to 250 ms for each start. The reproduction passed in 13 minutes on three shared cores, and took about 3 with 0.3.0. A similar system that adds a job without an id gives its two findings under `drop-response` in 14 minutes.
