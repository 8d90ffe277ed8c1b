# An instance with only an idle connection offered no crash

- **Found by:** an independent model tester.
- **Symptom:** A caller exited when its connection to an unused standby closed. The search passed that crash, and reported a pair as minimal.
- **Cause:** Only attempts and background messages offered crashes.
- **Fix:** A TCP connection, WebSocket or standing call that is open when a run begins does too.
- **Test:** `CrashedInstanceIT`.
- **Cost and limits:** More points.
