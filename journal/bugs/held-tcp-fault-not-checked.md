# Data that was lost while a TCP service stayed down was never checked

- **Found by:** an independent model tester.
- **Symptom:** After 3 s of refusals the shop discarded an order.
- **Cause:** The run that held its faults had no check.
- **Fix:** A held run is checked, and watched like any other.
- **Test:** `PassEvidenceIT.aCrashIsWatchedWhileItLastsAndAfterItsEnd` (`dropped_buffer`).
- **Cost:** Two windows for each request and faulted instance.
