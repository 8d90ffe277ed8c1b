# The COMMIT of a queue's consumer got no fault

- **Found by:** an independent model tester.
- **Symptom:** A consumer that polls with `BEGIN; DELETE ... RETURNING; COMMIT` passed, although a lost `COMMIT` charges twice.
- **Cause:** The end of a transaction was an attempt only after a command that was one. Here only a reply is.
- **Fix:** A delivery counts too. `START` and `MULTI` now begin a transaction as `BEGIN` does, so that earlier work does not make a poll's end an attempt.
- **Test:** `BackgroundCommandTest.otherContentIsAnAttempt`.
- **Cost:** One more attempt for each job.
