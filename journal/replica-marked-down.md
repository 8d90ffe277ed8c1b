# No judged request met a replica that health checks had marked down

- **Found by** an independent model tester.
- **How it showed.** A balancer failed every second request once its health check had noticed a crash. The verdict was PASS, with a warning about a refuted failure.
- **Cause.** A crash began at the instant of the request. A held run kept it for a window, but sent its only request at the start.
- **Fix.** A set that takes down instances of one service also gets a `DELAYED` watch at each position of the balancers: its faults begin one window before its request.
- **Test.** `LaterRequestsIT.aRequestAlsoArrivesOnceHealthChecksHaveNoticedTheCrash`.
- **Cost.** Two windows for each such set and position.
- **Later.** Sets with further faults [get such a run too](bugs/fallback-after-health-check.md).

## Two further false passes

| defect | why it passed | fix |
| --- | --- | --- |
| The caller marks an instance down only after an earlier success. | If all requests made the same calls, only a new process got the delayed request. | Each phase gets one. |
| After the mark-down, a fallback without any call fails one request in five. | The delayed request was repeated only if it made other calls. A refusal leaves no record, so that fallback looks like the usual path. | It is also repeated whenever it takes under 1 s. |

The simulation showed the first in its one system, and the second in two of two. Options that were rejected:

- **Only a used process.** It would save two windows, and lose the defects that need a cold cache and a mark-down together.
- **The repeats inside the delayed run.** That saves a window, but they can open a breaker, which the requests after the window would report as a failure.

Consecutive requests under a crash also spend a retry budget, which is no finding if the system recovers. So a failed repeat without other calls gets a control: the same
requests with no delay before them. If that fails in the same way within 1.25 times as many requests, and the system then recovers, the failure is a notice. The first version did not test that recovery, and passed
a breaker that never closes in three of three simulated systems. A [survey of the later failures](bugs/rare-failure-taken-for-retry-budget.md) has replaced that control.

If each request needs `reset`, the delayed request is followed by separate runs, between which the instance is up for the check and that command. Running `reset` under the crash would fail wherever it needs that instance.
A caller that marks the instance up within that time still hides a rare failure. Without `${run_id}`, each repeat is [checked before the next](bugs/unkeyed-check-of-repeats.md).

With one copy, the crash of an instance now costs nine windows instead of six. With several, the corrected tutorial took 184 s while the repeats followed the other windows, so they now run beside them: 143 s. Both are single runs under load; on five otherwise idle cores it took 126 s.
Its critical path is the baseline's window, and the two of a delayed request, at 35 s each.
