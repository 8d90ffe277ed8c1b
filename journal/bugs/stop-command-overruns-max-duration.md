# A slow `stop` command or blocked I/O overran `--max-duration`

- **Found by** an independent model tester, with a `stop` command that takes 100 s, a pipe as an input file, and a pipe that nobody reads as standard output.
- **Cause.** `run` waited for `stop` up to `start_timeout_ms`, for an input at least 20 s, and for standard output without a limit.
- **Fix.** `run` stops waiting for `stop` at the end of the duration, after 4 s at least, and starts nothing more. The watchdog that runs `stop` after a kill then repeats it, and the next start waits for that.
  A read or a write has a thread of its own, which is abandoned if it is blocked for the last second of the duration. A reader that computes keeps its 20 s, so a loaded machine still gives a result.
  An abandoned write to standard output gives exit code 4, as any failed one does.
- **Rejected.** Killing the command would leave the services running. Reserving its whole timeout would take 120 s from every budget.
- **Tests.** `TimeLimitTest.slowStopCommandEnds`, `.blockedWriteOfTheResultEnds`, and `RunDeadlineTest` for the times. On the real clock, a test of the read failed in a pause of the JVM.
- **A hung disk.** Any thread can be the one that waits, so `HungFileWatch` polls them all from 10 s before the end. After 10 s in one call of the file system, the process halts with exit code 4, which is as safe as a kill.
  The same command writes the result from the log. A sync that takes 10 s at the end of the duration is taken for a hung one. `HungFileWatchTest` checks the detection. With a lease that blocked the log, `--max-duration 15s` ended after 16 s. [Another lease](blocked-open-overruns-max-duration.md) went unnoticed.

**The fix leaked services.** ldfi deleted the scratch directory under the abandoned command, which then could not read a container's id. After a kill, the watchdog did the same
within a second. The deletion now waits for the command's marker file. `TimeLimitTest.slowStopCommandEnds` checks the directory.
