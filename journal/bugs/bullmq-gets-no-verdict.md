# A BullMQ producer and worker may get no verdict (open)

- Found by: an independent model tester.
- Symptom: a coverage gap on `cache.0.tcp.receive` or `cache.0.tcp.hset` for a correct system.
- Cause, from a log of each message: the commands of BullMQ's start (`HSET`, the first `EVAL`) go on after the service is ready, so they or their
  replies can arrive in the first run. They become attempts that no later run repeats. There may be further causes.
- Not fixed. Disregarding replies to commands from before the run would also hide the delivery to a waiting `BRPOP`, and allow a false pass.
- Test: `VaryingPollTest.replyToACommandOfTheStartIsNoAttempt`, an expected failure.
