# On real services, a pass needs evidence

## The problem

0.3.0 passed a set unless one of its rules objected. To save restarts and windows, one run stood in for all that had the same *behaviour*: the
same calls and results in one instance. Of 39 systems that model testers wrote, 19 got a false PASS. Each found something that a behaviour omits, such as a
header, the request or a file, or a rule that discarded a failure.

## The design

An experiment is answered only from its own runs, and only when the answer is final.

| step | class |
| --- | --- |
| Each phase runs on a new system, and requests without faults follow it. Quick sets are repeated to 29 passes. | `PhaseRunner`, `CopyDriver` |
| Each fault has fired, or runs of subsets explain why not. | `ExperimentJudge` |
| Each phase runs again and is followed by the window. Lasting faults are also held for one. | `LateWorkWatch`, `WatchGroup` |
| In a `stateless` system, concurrent experiments share a window, as writes share a sync in a group commit. | `WatchQueue`, `WatchRepeater` |
| What a process learns before its answer is [logged at once](logged-discoveries.md). | `DiscoveryChannel` |
| A late call begins the trial of that experiment again, and not the search. | `Trial`, `SettleTimes` |

Behaviours, the table of watches, the repeats before the verdict and the journal of unconfirmed passes are deleted.

| question | options | choice |
| --- | --- | --- |
| When is the window awaited? | Once before the verdict; or before each answer. | Before each answer. The first is faster by a window for each size, but needs a second durable list beside the log, which gave two false passes. It also has no equivalent on a cluster, and a budget that ends in it leaves no size complete. |
| What explains a failure on used processes? | A request without faults fails too; or runs on new systems. | Runs with the same number of requests: without faults, with faults only last, only first, and in all. The last excuses only a failed response from which the system recovers. Then 44 passes on new systems. A full batch and a spent retry budget look alike without them. |
| Is a failed later request a finding or flaky? | Flaky, as in 0.3.0; or a finding. | A finding. It is deterministic, it replays, and a user can accept it. |
| Which faults are held? | Every lasting one; or once for each instance. | Crashes, and one other fault of each service. Every one would cost two windows for each call. |
| Is a call after the end of a crash late work? | Reject it and wait longer; or forward it and hold the fault once. | The second. A caller that retries while its callee is down is late after every wait, and restarted one search five times. |

## What remains

- A system that is declared `stateless` shares windows. If the declaration is false, a later request can cancel the late work of an earlier one.
- A failure that a delay or an earlier set may have caused is void, and passes refute it: 44 runs, or five windows.

## A check that begins to pass

Two systems give ldfi the same observations: under a fault the check exits with 1, no call follows, and some time later it exits with 0 for good.

| system | what happened | right verdict |
| --- | --- | --- |
| late-repair-without-call | A message reached the outbox half a second late. | pass |
| drained-duplicate-counts-as-repaired | Two mails were queued, and both were sent. | finding |

Their traces and delays differ, but neither decides it. Let the second system's queue drop the duplicate before it sends: it is now correct, and every call, response and exit code of the
check is the same, at the same times. So no rule about these runs can be right for both. Nor does it help to compare with the check of an unused run id: "exactly one" fails alike for
none and for two. So a pass is unsafe. The verdict is `incomplete`, with a remedy for each case: `settle_ms` declares that the check awaits
background work, and a check that reads lasting state gets its finding.

## Wrong guesses

- **Control runs were taken to be cheap.** With 64 experiments in progress on one copy, each waited behind all of them, and no finding was reported for four minutes. They now go first.
- **A failure before the window was taken to contradict the passes.** On a busy machine, late work came before the check, and a deterministic defect was flaky.
- **A check that begins to pass was taken to be explained by that.** A duplicate that left its queue then passed. It is now a coverage gap.
- **A failure with a stall was taken to need no explanation.** Passes on new systems then refuted the failure of every seventh request.
