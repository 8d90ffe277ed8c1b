# A slow `stop` command overruns `--max-duration` (open)

- **Found by** an independent model tester, with a command that takes 100 s.
- **Cause:** `run` waits for that command up to `start_timeout_ms`, and reserves no time for it.
- **Considered, not implemented:** killing the command would leave the services running beside the next campaign. Reserving its whole timeout would take 120 s from every budget.
- **Test:** `TimeLimitTest.slowStopCommandEnds` is expected to fail.
