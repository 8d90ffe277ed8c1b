# No judged request met a replica that health checks had marked down

- **Found by** an independent model tester.
- **How it showed.** A balancer failed every second request once its health check had noticed a crash. The verdict was PASS, with a warning about a refuted failure.
- **Cause.** A crash began at the instant of the request. A held run kept it for a window, but sent its only request at the start.
- **Fix.** A set that takes down instances of one service also gets a `DELAYED` watch at each position of the balancers: its faults begin one window before its request.
- **Test.** `LaterRequestsIT.aRequestAlsoArrivesOnceHealthChecksHaveNoticedTheCrash`.
- **Cost.** Two windows for each such set and position.
- **Later.** Sets with further faults [get such a run too](bugs/fallback-after-health-check.md).
