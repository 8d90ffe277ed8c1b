# A simulation of the judge of real services

The rules for real services could be tested only on real processes, at seconds to minutes for each case. So each fix was tested on one system.

## Where to cut

| option | what the simulation would cover | decision |
| --- | --- | --- |
| Replace `RunExecutor` with scripted observations | Repeats, phases and windows | Rejected. Naming, late calls, held faults and the classification of failures are where most bugs were, and a fake would have had to copy them. |
| Replace only time, sockets and processes | Everything from `HttpTarget` down to `RunRegistry`, `Run` and `Attempt` | Chosen. It needs four interfaces: `ServiceHost`, `TimeSource`, `Proxies` and `ServiceProcesses`. |

The simulation has one copy and one active thread, so a wait simply advances the clock. It has 16 behaviours. Each is a defect or its correct twin, with a seeded window, delay,
timeout, batch size, replicated cache and background poll.

## Results

At its first run it showed no false pass and no false finding in 96 systems. A system takes about 0.9 s on one core, mostly in the product's own code, so the goal of 1,000 a minute needs about 15 cores.

## Not covered

TCP services, standing calls, several copies, shared windows, pauses, sets of several faults, and resumes. The judge still learns by changing `TestBed`, and still runs its own control
experiments. Scenarios as data and checkers of a recorded history remain to be built; this simulation is their regression test.
