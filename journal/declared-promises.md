# Inference from declared promises

## The problem

Release 0.2.0 printed "no bug" for a target whose final check was "at least one of three channels has notified". Its learner looked for
shared state and final checks from outside: it ran handlers 16 times in a row, in pairs, at once and left out, and took what it did not
see for absent. Four ordinary target commands showed the limits. One passed falsely, and three ended incomplete: a breaker with a threshold
over 16, a cache with values, and a propagated deadline. Each earlier miss had added another search, and the package had 16,903 lines.

## Options

| option | why not, or result |
| --- | --- |
| Infer only for targets that declare no state at all | The smallest change. But playback.yaml has a retry budget and a final check, so no realistic mesh would complete. Not built. |
| Declare the names of the counters, and keep the searches | A name does not say where a counter is read, or at which threshold. The search would still decide what it had not seen. Not built. |
| Set counters in a probe, at chosen times | Two tests of one counter in the same millisecond cannot get different results, although other delays would separate them. Not built. |
| Treat an access as an attempt with a stub | The order of calls is learned by delaying them, and an access takes no time. Not built. |
| Report each access as a span, and force tests by name | Chosen. A handler becomes a pure function of its call results and test results, so coverage is complete by enumeration. |

An access is a step of the model with a decision of its own. `AccessPlacement` puts it at the first point of the shape where the results so
far decide whether and when it is made. A wrong position cannot give a wrong verdict, because every covered combination compares every access.
The final check is explored path by path with forced results, so it may be any function of its tests.

## What each change gave

playback.yaml with plain evidence, `--search inferred`, k=3, all requests. The target now reports its counter accesses, so this is an easier
problem than that of 0.2.0.

| | 0.2.0 | now |
| --- | --- | --- |
| experiments | 19,294 | 15,587 |
| rounds | 97 | 54 |
| findings, sets | 9, 603 | 9, 603 |
| lines in `solver/inferred` | 16,903 | 7,834 |

- **Deleted with the searches:** gates, writes tied to events, warm rows, overlapping invocations, denied retries, and the passes of real fault sets
  after a model failed. The whole-run search and its finder do that job now.
- **Deleted: noisy times.** Averaging could predict a set that ends near a timeout wrongly, which is a guess. A deterministic simulation knows its times.
- **Deleted: inference without probes.** It could find state only where a run happened to reveal it.
- **Large handlers run with the slowest answers.** Over 20,000 combinations, each had one speed of three, so a deadline behind rare results was
  missed two times in three. This costs virtual time; I did not measure how much.
- **The cause of a result no longer depends on the worker's model.** A warm start ran a failing set before the model existed. Its cause then differed
  from the predicted one, which counted as a wrong prediction. The coordinator now refines stored causes when it reads them.

## Giving up on a handler

The search for deadlines is slowest when it cannot succeed. Hostile meshes, seeds 0 to 149, under the adversarial schedule:

| failed fits in a row that are allowed | share of the error that a deadline must remove | complete by inference | CPU time |
| --- | --- | --- | --- |
| no limit | any | seed 0 did not end in 80 s | |
| 4 | 10% | did not end in 170 s | |
| 2 | 5% | did not end in 170 s | |
| 1 | 10% | 118 | 187 s |
| 2 | 20% | 118 | 244 s |

I chose 2 and 10%, which leaves room for a handler with several deadlines. The machine was busy, so these times are rough.

## Wrong guesses

- I expected that accesses as steps would make playback.yaml's models too hard to fit. It was learned on the first try.
- I blamed one slow random mesh on a single fit, and tried a limit on its work. No fit came near the limit. The time went to many fits, which the
  test's schedule repeats whenever it restarts a worker. I removed the limit.
- Taking each counter test as free to be true lets a small mesh have millions of combinations. Inference now gives way when its coverage would
  cost more than the whole-run search.
