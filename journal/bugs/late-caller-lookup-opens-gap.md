# A slow lookup of a caller left a correct system without a verdict

- **Found by:** an independent model tester, with two correct systems on an overloaded machine.
- **Symptom:** `incomplete` with the gap `unknown-sender`.
- **Cause:** A caller that times out closes its socket, and no lookup can then name its process. One such message opened a gap for good.
  Those two campaigns were not repeated. A Python system whose crashed poller closes one connection at once had that gap, and passes with the fix.
- **Fix:** The run is void, and the experiments in progress start again. The fourth such run opens the gap. A connection that is still open, as from a container, opens it at once.
- **Test:** `UnknownSenderTest.requestOnAClosedConnectionVoidsThreeRunsAndThenOpensAGapUnlessItsCalleeHasCrashed`.
- **Cost:** Up to three more recordings of the baselines, also for a caller that always closes at once and gets the gap anyway.
- **What stays:** In containers, the socket's owner is not visible, and the connections of a crashed instance equal those of its sibling. Guessing [gave a false pass](crashed-instance-keeps-http-lease.md).
