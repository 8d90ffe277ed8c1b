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

A second attempt measured the most that such a cache could gain. On two cores, `--max-duration 5s` took 20.7 s. With no report of a finished part at all, and without the retention rule, whose pass over all parts for each
entry has a third of the replay's samples, it took 9.2 s, and had no verdict for any part. The script allows 8 s. So the log would also have to drop its finished parts, which changes a stored format. Both changes were discarded.

## The leads of 0.6.0 on baselines and acceptances

| lead | result |
| --- | --- |
| A worse finding turns green when its request leaves the sample | [Fixed](bugs/worse-finding-leaves-sample.md), and [again](bugs/worse-runs-are-forgotten.md). |
| An entry is pinned in each part | [Fixed](bugs/entry-is-pinned-in-each-part.md). |
| A baseline with parts and no result is taken | It is refused (`PartChainTest`), as is one that [has lost a part](bugs/baseline-without-its-parts-passes.md). |
| A part without an injection point is left out | [Fixed](bugs/empty-part-forgets-findings.md). |
| A merge check is compared with one scope | [Fixed](bugs/parts-drop-open-findings.md). |
| The workflow publishes the previous night | [Fixed](bugs/workflow-publishes-previous-night.md). |
| `accept` on a link, a missing directory or a problem's prefix | [Fixed](bugs/obsolete-request-id-cannot-be-accepted.md). |
| `show` after an interruption with parts | [Fixed](bugs/interrupted-parts-hide-findings.md). |

## The leads of 0.6.0 on the importer

| lead | result |
| --- | --- |
| `mesh check` misses fewer replicas, a 404, and successes above the timeout | [Fixed](bugs/import-check-misses-traced-changes.md). |
| `defaultHttpRetryPolicy` | [Fixed](bugs/import-istio-default-retries.md). |
| `retryOn` with one status | [Fixed](bugs/import-one-status-retries-every-error.md). 503 alone stays pessimistic, and is listed. |
| A profile after `#---` | [Fixed](bugs/import-spring-overridden-attempts-win.md). |
| A Maven placeholder | [Fixed](bugs/import-ordinary-config-refused.md). |
| Spans with one id | [Fixed](bugs/import-repeated-spans-double-calls.md). |
| Two Unicode forms | [Fixed](bugs/import-unicode-forms-give-two-services.md). |
| Wrapped exceptions, and that of a time limiter | [Fixed](bugs/import-ignored-exception-is-retried.md). |
| `slowCallRateThreshold` and the aspect orders | The first is listed, and the orders are read (`ConfigPrecedenceTest.resilience4jPropertiesAreReadOrListed`). |
| Two gRPC configs | [Fixed](bugs/import-grpc-foreign-config.md). |
| Two DestinationRules, and `exportTo` | [Fixed](bugs/import-wrong-destination-rule.md). |
| An autoscaler of another namespace or kind | [Fixed](bugs/import-repeated-deployment-doubles-replicas.md). |
| A clock of whole milliseconds | [Fixed](bugs/import-millisecond-clock.md). |
| A handled constraint violation | [Fixed](bugs/import-constraint-violation-read-as-error.md). |
| The limits on size | Refuted. 20,010 endpoints give a notice, and a span of 4,000,001 values exit code 2, on a heap of 1 GiB or less. |
| `replay --emit istio` | `IstioFaultWriterTest` checks the resources. None was applied to a cluster. |

## Public configuration files

A model that had not written the importer, apart from its rules for IP addresses and Rollouts, chose ten cases from six repositories before it ran them. Each was imported with generated traces of one call, and compared with the file by reading.

| repository | files | result |
| --- | --- | --- |
| istioinaction/book-source-code, `ch6` | `simple-backend.yaml`, with four combinations of retries, a timeout, outlier detection, connection limits and an EnvoyFilter | Right. The filter and `maxRequestsPerConnection` are listed. |
| instana/robot-shop | `canary.yaml`, `payment-deployment-fix.yaml` | Default retries without failover. The unknown subset and the workload are listed. |
| eazybytes/microservices | `application.yml` of `accounts` in section 10 | It has only default configs, whose keys are listed. |
| PacktPublishing/Microservices-with-Spring-Boot-and-Spring-Cloud-Third-Edition | `application.yml` and `product-composite.yml` of chapter 13 | Right. The retried exception is marked as assumed. |
| argoproj/argo-rollouts | `workload-ref.yaml` | It has no Service, so the replicas are the traced ones, and the Rollout is listed. |
| grpc/grpc-java | The example configs for retries and for hedging | Right. The throttling of the hedged call is listed. |

No case showed a silent misread.
