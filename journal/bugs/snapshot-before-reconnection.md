# A client that lists and then watches got a false finding

- **Found by:** a model that read the code.
- **Symptom:** After a crash had ended its subscription, a correct client read a snapshot and subscribed again. That read was "a call without the request's trace context".
- **Cause:** An idle system never reconnects, so the call was attributed to the request.
- **Fix:** `UntracedCalls` also closes the connections of the idle system, twice. A call that follows both times is a coverage gap and no finding. With its path under `ignore`, the system passes.
- **Why it is no pass:** The snapshot recovers the events that a fault has lost, and a request's fallback may make the same call. Treating it as background traffic would pass both without a fault.
- **Later:** Other clients may use a service without `start`, so its connections are closed only if a fault has closed one before. The wait is 1.5 times the age of the system at the call, if that exceeds 6 s, since no reconnection delay can be longer than that age.
- **Test:** `CoverageIT.snapshotBeforeAReconnectionIsAGapAndNoFinding`, `untracedSnapshotThatNoReconnectionCausesIsAFinding`, and `snapshotBeforeAReconnectionIsNoFindingBesideAServiceWithoutStart`.
- **Cost:** A wait of 6 or 12 s whenever a call without trace context is classified in a system that keeps connections, unless it is background traffic.
