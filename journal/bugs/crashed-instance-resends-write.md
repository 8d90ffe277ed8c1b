# A crashed instance resent its blocked write

- **Found by:** an independent model tester.
- **Symptom:** A write-behind that a crash loses passed, because the client library reconnected and resent it.
- **Cause:** The block ended before the check, and the process kept its memory.
- **Fix:** The block lasts through the check. If the check passes only after the process could resend, or if something fails after it has resumed,
  the run is repeated with a restart of that instance (`CrashRecovery`). Without a `start` command of its own, the first case is a coverage gap.
- **Test:** `CrashedInstanceIT`, with an outbox that the restart replays as the correct twin.
- **Cost and limits:** One more run for such a set, and a restart in each later one. Two simpler designs were rejected. A restart after every crash erases a double charge
  that the check reads from memory. A block without end fails every system that recovers. The first version counted a check that
  failed because the resumed process never reconnects, as a second model tester found; that now causes a restart too.
