# A periodic Redis INFO kept the campaign from starting

- Found by: an independent model tester.
- Symptom: a correct system that sends `INFO` every 10 s got no verdict.
- Cause: `INFO` belongs to the handshake until another command precedes it. In the idle system none did, so the poll was never learned, and after a
  request's `GET` it was late work. Also, the words of its long reply depended on the lengths of its numbers, which moved the cut at 4 KiB.
- Fix: before the first request, session commands are recorded as idle commands. In the sample of a reply each value counts as one byte, and replies
  are read with a buffer of fixed size.
- Tests: `VaryingPollTest.sessionCommandThatTheIdleSystemRepeatsIsNoAttemptAfterAnotherCommand` and `longReplyIsAnAttemptOnlyIfItsWordsDiffer`.
- Cost: each read from a plain TCP service uses a buffer of 16 KiB. A handshake that ends during an idle watch doubles that watch.
- What failed: the cut alone was the first guess. The next version made an attempt of a handshake's reply that arrived in the first run, and the
  reproduction still failed; `handshakeReplyThatArrivesInARunIsNoAttempt` covers that.
