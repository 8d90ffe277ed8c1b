# A permanent failure that closes the connection passed

- **Found by:** an independent model tester.
- **Symptom:** After any fault, every later request raised an exception.
- **Cause:** A closed connection was taken for the symptom of a stall.
- **Fix:** As in [lasting-deadlock](lasting-deadlock.md).
- **Test:** `PassEvidenceIT.whatFollowsAPassingResponseFailsTheSet` (`lasting_exception`).
- **Cost:** None beyond that.
