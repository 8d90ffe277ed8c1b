# A consumer's job was a delivery only in some runs

- **Found by:** a model that reran the reproductions.
- **Symptom:** With a Redis Streams consumer group, some runs had no `receive@1`, so its faults met no call.
- **Cause:** The consumer sends `XREADGROUP` again after each job, so that poll is an attempt. If it was not yet waiting, the job came as that attempt's reply.
- **Fix:** The reply to such a poll is a delivery too.
- **Test:** `ExemptMessagesTest.jobIsADeliveryWhetherOrNotItsConsumerWasWaiting`.
