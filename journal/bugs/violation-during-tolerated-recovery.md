# Double charges after a burst passed if they stopped within 65 s

- **Found by** an independent model tester.
- **How it showed.** After five lost responses a shop charged each request twice for 5 s. ldfi saw the check fail under status 200, and printed PASS.
- **Cause.** `SandboxDriver.pollRequests` tolerated every failure while a breaker could be open, and every failed response while a caller could be reconnecting. Neither looked at the check.
- **Fix.** A violated check is never tolerated if its response is accepted under faults. It must also fail when it is told the faults, since it may accept a fallback only then.
  After an error status, the violation counts only if the check passes for an unused run id: nothing has yet shown that it reads only its own run.
- **Tests.** `HiddenFailureSimulationTest.aViolationWhileABurstWearsOffIsFound` and `aViolationWhileACallerReconnectsIsFound`.
- **A regression.** The first version told every check after a burst the faults. A tester showed that a breaker which never closes then passed, if the check accepts its fallback under faults.
  Those requests are judged without faults again, and only a failed check is repeated with them (`aFallbackThatTheCheckAcceptsOnlyUnderFaultsMustEnd`).
