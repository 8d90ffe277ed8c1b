# Finding bugs before a size is complete

## Problem

On plain evidence, 0.2.0 had two searches, and neither gave a finding early. The whole-run search cannot leave size 1 on playback.yaml: 2,000 distinct
requests times 5,035 points. Inference needed 19,294 probes and gave its findings in the last 200. Dense random injection with shrinking
(`BaselineComparison`) found six of the nine defects in 1,003 experiments, and all in 16,112.

## Options

| option | result |
| --- | --- |
| Use the learned model to propose sets | Not built. It needs probes, which real services no longer get, and it stops at a handler that it cannot express. |
| Dense random injection, as in the baseline | The figures above. Most runs go to shrinking, and a chain of three specific faults is hit by chance. |
| Dense trials that follow each retry and fallback, with shrinking ranked by the trace | Chosen. |

The worker reads the trace, and sends only a sample of proposals: about 6 kB for a run. Sending the reached points would take about 100 kB.

## Steps

All are `FinderBenchmark` with 32 workers and 72,000 worker-seconds, which is about 1,900 runs. A fifth of them go to the whole-run search. Parameters were
compared on playback.yaml and on `ldfi mesh generate` seeds 701 to 703, with two or three seeds of the finder's random numbers each. So playback.yaml was used
in tuning.

| step | defects of playback.yaml | what the runs showed |
| --- | --- | --- |
| Sweeps, extensions, random neighbourhoods of effects, every new cause shrunk | 7, in one run | Shrinking took 1,091 of 1,909 runs, nearly all on failures that need four faults or more. |
| Skip a failure whose failed call took more than k faults; a credit for long searches; effects combined by handler; attempts with no visible trigger are extended too | all 9 in 7 of 14 runs | A call that only starts when another handler has failed to warm a cache has no trigger among its siblings. |
| Replace the credit by a backoff for each cause; rank a fault by how few others share the blame | all 9 in 12 of 12 runs | With the credit, `cold-read` failed 21 times in one run and was never searched, because other causes had spent it. |

On istio-layered and grpc-scatter, with ten times that budget, the first step found 90 and 64 defects, and the third only 80 and 62. Admitting more failures gave 83 to 87 and
60 to 63. The cause was elsewhere: a point below a retry is nearly always new, so it won over the retry's next replica. A fixed share of 15% for such points gave 97 and 68.
With that, playback.yaml gives all nine in four of five seeds.

## Wrong guesses

- A global credit for shrinking looked like the obvious control. It starves exactly the rare cause that is worth a search.
- The failing share (0.18, 0.3, 0.45), the share of combinations (0.15, 0.3), one more run in a trial, and a preference for shallow calls all moved the area under
  the curve of findings by under 6%, which is within the noise. The simplest setting was kept.
- The weight of crashes mattered most. With 1 in place of 2 at the start, or 1 in place of 3 for extensions, the area fell by about 9%. With 4 at the start it fell by 9% too.

## Before inference, not beside it

For a target that declares enough for inference, the finder runs first and then hands over. Running both at once would need two observations in each result, and results
that one half requested replayed to the other. The finder's few thousand runs cost about 1% of the virtual time of the probes that follow.

## Weak

- Shrinking is sequential: about 25 dependent runs when the ranking knows nothing, as for three rows of 40 that fail together. More workers do not shorten that.
- A finding's set runs for one request, so the share of affected requests is only a lower bound.
- On 180 HTTP services the limit was not the search. Collections of 70 ms in the proxies' JVM voided failing runs, stray retries were taken for races and restarted the
  search five times in 25 minutes, and two estimates of the open files were too low. One defect of nine was lost as flaky.
