# A second push on an opaque connection got no fault

- **Found by:** a model that read the code.
- **Symptom:** Two pushes in one run were one attempt.
- **Cause:** All later bytes counted as the rest of the first message.
- **Fix:** Bytes begin an attempt after a push that did not fill the receive buffer, or after a pause of 100 ms.
- **Test:** `CommandCoverageTest`.
- **Cost and limits:** Pushes that share a packet only sometimes can be flaky. A push within 100 ms of a reply gets no fault of its own (`ProxyKnownIssuesTest`).
- **Why that has no fix:** One server writes the reply `ok\norder placed\n`, and another the reply `ok\n` and then a push. TCP keeps no write boundaries, so the proxy may read the same bytes at the same
  times from both. A TLS record may also hold a part of a message or several. Counting reads would number the attempts by packet timing, and findings would not replay.
