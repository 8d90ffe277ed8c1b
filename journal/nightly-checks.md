# Generated checks of parts, acceptances and imports

All ran on the sources of 0.7.0, on three cores of a busy machine.

| check | cases | result |
| --- | --- | --- |
| `GeneratedAcceptancesTest`: unchanged and mutated nights against the oracle | Seeds 20,000 to 20,999 | All pass. |
| The same class: unchanged hostile and counter meshes | Seeds 30,000 to 30,399 | All pass. |
| `benchmarks/compare_layouts.py` | Seeds 1 to 26: 104 disturbed nights, half of them on a cluster of one coordinator | No difference. All 546 injected sets fail. |
| `ImportPropertyTest` | 1,500 seeds of each of its three properties | Two failures, below. |
| `ReportAudienceIT` in Chromium and Firefox, and `DashboardIT` in Chromium | They have the five faults of [the pages of parts](bugs/pages-of-parts-mislead.md). | All pass. |

Seed 706 of the import showed [a bug](bugs/import-detached-retry-makes-call-optional.md). Seed 563 is a false alarm, and the test still reports it: without `num_retries`, Envoy's default of one retry ends before the deadline
with a tolerated error, whereas three retries run into it.

## Leads

| lead | result |
| --- | --- |
| Merged scopes drop a set of equal size | [Fixed](bugs/excluded-set-of-equal-size-is-dropped.md). |
| A retry in an outage keeps or loses acceptances | Refuted in eight cases: both layouts, a killed and a finished run, with `--accepted` added or removed. The retry's option applies to an unfinished campaign. A finished one stays as it was. |
| The output of Helm | Six outputs of Helm 4.2, for its own starter chart and for podinfo, give the replicas and notices of 0.6.0. An unrendered chart now gets the remedy in its error. |
| `--overrides` files of 0.6.0 | Nine model-written files give the mesh or the error of 0.6.0, except that zones now add the scope `zone-loss` and a default zone. |
| A call to a pod's address gets Istio's routes | [Fixed](bugs/import-pod-address-gets-routes.md). |
| An Argo Rollout gives one replica | [Fixed](bugs/import-rollout-gets-one-replica.md). |
| Another sample replaces an open set | [Fixed](bugs/other-sample-replaces-open-set.md). |

## The import of Zipkin files

In a profile of 300,000 spans, Zipkin's decoder has 30% of the samples, the summaries 13%, and the two temporary files about 20%. No method has more than 7%. Parts must be merged before a span is summarized, so the
summaries wait for the end of the input, whereas 0.6.0 computed them beside the parser. Nothing was changed.

## A resume with many finished parts

With 999 finished parts, their reports have 44% of the samples, the replay of the embedded log 21%, and the plan 10%. `--max-duration 2s` took 30 to 35 s, and 17 s in a new directory. Reading the page's scripts only once,
which had 6%, gave 34 to 51 s and was removed. Stored summaries would avoid the reports, but the exit code would then rest on a cache whose key must cover the acceptances, the date, the baseline and every skipped rerun. They were not built,
and the replay would remain. `known-issues/parts/resume-overruns-short-max-duration` shows the bug.
