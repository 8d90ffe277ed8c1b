# Defects of the first check of recovery

An independent model tester found the first nine, and `PassEvidenceIT` the last. The tests are in `RecoverySimulationTest` unless a class is named.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| False pass: Redis kept its consumer group. | The restart sent SIGTERM, so Redis saved its memory. | SIGKILL, unless the server is outside the command's processes, as with `docker run`. | `PassEvidenceIT.aCrashedRedisSavesNothingAtItsRestart` |
| False finding: a fixture was missing. | The system's `start` had loaded it. | That command runs again if it has ended. | `PassEvidenceIT.theStartOfTheSystemLoadsItsFixtureAgainAfterACrash` |
| False pass: one of two workers stayed broken. | One passing request counted as recovery. | 10 must pass, or 29 if the series ended with a failure. | `aBreakerThatStaysOpenInOneOfSeveralWorkersIsFound` |
| False pass: a fallback leaked its pool. | Any call that the baseline lacks counted as a retry. | A fallback must work again within 65 s. | `aFallbackThatLeaksItsConnectionsIsNoRetryBudget` |
| False finding: a check counted the outbox since `reset`. | Requests without faults queue nothing, so `reset` seemed optional. | A check that fails for an unused run id, but not on a new system, is disregarded in such a state. | `aCheckThatReliesOnTheResetIsNoFinding` |
| False finding: a check over all orders failed after the restart. | `${run_id}` in the request was taken as proof of a keyed check. | The same | `aCheckCountsAfterARestartOnlyIfItReadsItsOwnRun` |
| Two false findings: a quota ran out, or a session expired, during the wait for a breaker. | The control had neither the requests nor the time of that wait. | It sends as many requests. It waits as long if the failure changed meanwhile; always waiting would double the time of each such finding. | `whatTheWaitForABreakerSpendsIsNoFinding` |
| False pass: a wrong body after the restart. | Without `${run_id}` the check was ignored. | It is disregarded only if it also fails with a response that has passed. | `aCheckOfTheResponseCountsAfterARestart` |
| A caller's exit was reported as a failed start of its callee. | A start fails if any process exits. | The exit is reported. | `PassEvidenceIT.aCrashIsWatchedWhileItLastsAndAfterItsEnd` |
