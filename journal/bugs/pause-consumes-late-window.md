# A worker pause during the window turned a finding into a pass

- **Found by:** an independent model tester.
- **Symptom:** SIGSTOP lasted from before a late call until the window's end.
- **Cause:** The window was measured in wall time.
- **Fix:** `ActiveClock` leaves out pauses of over 1 s, from windows and from the delay of a late call.
- **Test:** `PausedProcessIT`.
- **Cost:** None.
