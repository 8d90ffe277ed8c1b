# The first `PING` of NATS stalled the baseline

- **Found by:** an independent model tester.
- **Symptom:** No verdict in 450 s for a correct request and reply.
- **Cause:** A message that an idle system sends once, 2 s after connecting, counted as late work of every request.
- **Fix:** The watch of the idle system takes such messages for part of the start, and each start waits for them. With an unknown protocol, the first watch lasts 3.3 s. See [the decision](../recovery-after-faults.md).
- **Test:** `ProtocolFaultsIT.aMessageThatFollowsEachStartOnceIsNoLateWork`.
