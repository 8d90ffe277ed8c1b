# Owners and dependencies in the reports

**Problem.** A team had to read a whole report to find its part. A service's drawer listed up to 103 findings and no change, and nothing said which services a flow can lose.
Only the chosen designs were built; the others were rejected by reasoning.

**Owners.** A problem belongs to the services in which its change is made. The map, `show --owner`, the page's view and the JUnit suites all take that one assignment.
The map had used each finding's origin instead, which is why one change "covered 91 findings" and "removed 57".

| option | why not |
| --- | --- |
| The service whose fault triggers the finding | A database's team would get every caller's missing fallback, and can fix none. |
| A test case in the suite of each of its teams | The sum of the failures would no longer be the number of findings. |

**Dependencies.** On a mesh, every single fault runs in the emulator, on one request for each combination of attribute tests.

| option | why not |
| --- | --- |
| Derive all from the failing sets | They hold neither `degraded` nor attempts, and the default kinds lack `outage`. It remains the fallback for other targets. |
| Count attempts only under service-wide faults | A lost response repeats a whole subtree, which the outage of an optional service does not. |
| Measure a sample of the requests of a large mesh | `spares` would be a claim about requests that did not run. The report measures all or nothing, and the command has no limit. |

examples/playback.yaml (178 services, 8 groups of requests) took 79 s on three shared cores and 162 s of processor time, several times its campaign. So a report measures only up to
3 million spans, and `report --dependencies` lifts that limit.

A first version of the fallback took every failing set for a failed request. A target that ignores `outage` gives missing evidence, and so had every service as `fails`. That is now `not tested`.

**Advice.** Every counter above its maximum got "make the step idempotent". The diagnosis now decides: a maximum of 1 with a retry, or a fault on a call that had already added,
is a duplicate; anything else is load. A bound on load that only a lost response exceeds still gets the advice for a duplicate, since a trace cannot tell the two apart.
