# A simulation of the judge of real services

The rules for real services could be tested only on real processes, at seconds to minutes for each case. So each fix was tested on one system.

## Where to cut

| option | what the simulation would cover | decision |
| --- | --- | --- |
| Replace `RunExecutor` with scripted observations | Repeats, phases and windows | Rejected. Naming, late calls, held faults and the classification of failures are where most bugs were, and a fake would have had to copy them. |
| Replace only time, sockets and processes | Everything from `HttpTarget` down to `RunRegistry`, `Run` and `Attempt` | Chosen. It needs four interfaces: `ServiceHost`, `TimeSource`, `Proxies` and `ServiceProcesses`. |

The simulation has one copy and one active thread, so a wait simply advances the clock. It has 17 behaviours. Each is a defect or its correct twin, with a seeded window, delay,
timeout, batch size, replicated cache and background poll.

## Results

It showed no false pass and no false finding in 512 systems (seeds 1000 to 1255, each with its twin). They took 129 s on two threads of a shared machine, or 240 a minute, against a goal of 1,000.
The profile is flat; the largest single part, about 15%, is the lock file of a system with one copy. Without the held and delayed runs, exactly the two behaviours that need them fail.

The 17th behaviour came from an integration test that passed its defect once, on a fast machine. Its caller marks an instance down only after an earlier success, and the repeats under a held fault ran on a new
process, so they missed the fallback. The simulation showed that in four of four systems. In a `stateless` system a request without faults now precedes the delayed and the repeated ones; otherwise the repeats use the phase that reached the fallback.
That alone did not fix the integration test. Slow plain runs could reach the fallback once or twice, after which it no longer counted as new. A call that most passes lack now gets the repeats too. The simulation also showed that
a stateful system with uniform requests got its delayed request only on a new process; [replica-marked-down.md](replica-marked-down.md) has the fix.

With 20 behaviours, 800 systems (seeds 1000 to 1399, each with its twin) had no false pass and no false finding. They took 64 s on five cores, or 750 a minute.

With 22 behaviours, 1,056 systems (seeds 1000 to 1527) had none either. They took 495 CPU seconds on three busy cores, so 1,000 a minute needs about eight. The profile is still flat: a
third of the time goes to sending and naming the requests, and the rest to many small parts.

## Not covered

TCP services, standing calls, several copies, shared windows, pauses, sets of several faults, and resumes. It is the regression test of
the [judge's design](judge-design.md).
