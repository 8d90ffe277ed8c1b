# An accepted 503 hid what followed it

- **Found by:** an independent model tester.
- **Symptom:** Exit code 0 for a shop that stayed down after its 503, exited a second later, or charged again in the background.
- **Cause:** Only passing runs got later requests and a window.
- **Fix:** `FailedResponseWatch` runs the set once more on a new system, waits for the window, and then tests the processes, the check and the next requests. A first design sent requests at once and waited only if they failed; it would have missed the late exit and the late charge. The first fix dropped the response's reason, so an accepted late exit hid a wrong body; the reason now has both.
- **Test:** `FailedResponsesIT.accepted503CoversOnlyASystemThatRecovers`. Its control is a breaker that closes again.
- **Cost:** A restart and a window for each answer with a failed response, replays included. On a loaded machine, a campaign of six sets with one copy and the default window ran out of a budget of 10 minutes; 0.3.0 needs 59 s. A hung request gets no window, nor does a stateless system without a check.
