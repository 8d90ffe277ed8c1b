# One worker pause made a correct system flaky

- **Found by:** an independent model tester.
- **Symptom:** The request timed out during the pause.
- **Cause:** A hung request counted even with a stall.
- **Fix:** A run's duration leaves out pauses, so it is no hang, and the pause makes it void.
- **Test:** `PausedProcessIT`.
- **Cost:** 44 passes refute that failure.
