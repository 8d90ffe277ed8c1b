# A breaker stayed open after a scheduled or explicit transition

- **Found by:** an independent model tester of 0.6.0.
- **Symptom:** Correct code got a finding, and a double charge in the half-open state passed.
- **Cause:** The replay had no scheduled transitions. An explicit one replaced the simulated state, and a used breaker, or one with consumers, was not simulated.
- **Fix:** Transitions are operations on the timeline, and the replay makes the scheduled ones and starts from the real state. Consumers get the events of their own operation. Consumers with a scheduled transition are refused.
- **Test:** `PolicyStateTest.scheduledTransitionsTakeVirtualTime`, `breakerRecoversHoweverItWasOpened`, `consumersGetEachEventOnce`.
