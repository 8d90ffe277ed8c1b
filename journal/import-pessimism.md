# Keeping an imported mesh from being more tolerant than its sources

**Problem.** Independent model testers wrote 29 reproductions against the importer, and 20 gave a false PASS. They had four causes: unread keys vanished, ambiguity took the larger
value, an absent field counted as success, and `mesh check` compared a chosen list of things. Only the chosen options were built, so the others have no numbers.

| question | chosen | rejected |
| --- | --- | --- |
| Which keys are not imported? | Each value records whether it was read. Only keys that cannot change a failure are named in the code. | A longer list of known omissions misses the next key. |
| Which route or rule applies? | Each condition gives yes, no or maybe, on the traced paths and the pods' labels. Candidates are collected up to the first yes. | Endpoint names have lost the slashes and the case. Whole paths would hold ids, which defeats the dictionary of the temporary file, so a path is kept up to its first id. |
| Several candidates | Each is applied to a copy of the step, and each key takes the pessimistic value of the copies. | Merging the policies first is wrong when the caller retries too, since a policy's effect depends on the layer around it. |
| A span without a status | A success only if no span of its endpoint has a status, with a notice | Never a success: Brave records no status for 2xx, so its users would have no optional call. |
| The parts of a Zipkin span | Merged in a temporary file of their own, before they are classified | Merging summaries is wrong when one part has the status 404 and another the error. |
| Trace ids of 64 and 128 bits | Partitioned by the low bits; a short id joins the trace that ends with it. | Cutting all ids would merge traces that differ only in their high bits, as those of `generate_traces.py` do. |
| `bank.prod` in a sidecar's spans | The namespace is dropped, which renames the service. | An alias for the configuration keeps the name, but the spans of an application and of its sidecar stay two services. |
| A breaker that stops retries | The attempts are bounded by the threshold, and a retry budget is one less. | A budget on the breaker's own counter counts each retried failure twice. |
| What is a difference? | The mesh disagrees with a trace, and a new import agrees with it. The same input can then never differ. | Comparing the two files would report each fallback that a quiet night does not exercise. |

The rules come from Istio's source (`retry.go`, `destination_rule.go`, `route.go`, `inject.go`, `cluster_traffic_policy.go`), Envoy's route API and `retry_state_impl.cc`, and Resilience4j's
configuration classes. Those of Kubernetes, gRPC, Spring's precedence and Micrometer were not checked against a source again. No proxy was run.

**Wrong guesses.**

- That an unknown class in `ignoreExceptions` must always remove every retry. Resilience4j's own demo retries three library classes and ignores a `BusinessException`, and lost all its retries.
  A class of the application cannot be a superclass of those, so it now counts only without such a list.
- That a document without a `kind` in a file of Spring needs no notice. The property test removed a Deployment's `kind` at seed 305, and the replicas rose silently.
- That a trace from which the import learns nothing cannot contradict a mesh. At seed 185 the only handler with a retry began to fail after it, a new import lost the retry, and the check was silent.
- That Istio's default retries could be added without reading more of Kubernetes. They made each generous guess about ports, headless Services and gateways a false PASS, which a tester found within 20 minutes.

**Measured** with `ImportRoundTrip --limits`, as missed and extra sets. The earlier figures are those of [mesh-import.md](mesh-import.md).

| mesh | size 1, before | now | size 2, before | now |
| --- | --- | --- | --- | --- |
| first-night-saga | 0; 34 | 0; 34 | 0; 9 | 0; 9 |
| istio-layered | 0; 8 | 0; 14 | 0; 473 | 0; 441 |
| grpc-scatter | 0; 24 | 0; 24 | 0; 2,271 | 0; 2,265 |

The breakers of the original meshes do not stop retries, and the imported ones now do. On two small siblings that was the only difference between the old and the new import.

**Time,** in alternating runs on 2 cores of a loaded machine:

| input | before | now |
| --- | --- | --- |
| A million OTLP spans | 8.8 s, 8.1 s, 9.6 s | 9.9 s, 8.9 s, 10.4 s |
| 300,000 Zipkin spans | 7.1 s, 6.7 s, 6.8 s | 8.9 s, 9.3 s, 9.5 s |

The first version took 16% longer on OTLP. Indexing spans by service only when some share an id, and caching what the origin of a URL gives, left 10%; the profile is flat. Zipkin pays for the pass
that merges parts. Skipping the codec's dictionary there, and serializing each span straight to bytes, gave 10.0 s, 8.8 s and 9.2 s, so both were dropped.

**Open.** A mesh has no step for a sequence, so one inside a parallel branch still becomes further branches, and its delays do not add up. It is now listed. A chain of `fallback_on: [ok]` could
express it for required calls, but the reports would call those fallbacks; it was not tried. A step has one number of attempts and one `failover`, so two layers of retries give the lower number,
and a sidecar's failover also applies to the caller's own retries.

**That chain was then tried on a mesh, and is wrong.** `{parallel: [A], fallback_on: [ok, degraded], fallback: B}` has the result of B, and rules name only direct children. With an optional A and `results: [ok]`, the crash of A
passed, whereas it fails in two branches. So the chain trades one false pass for another. Running B after the whole join is wrong too: it adds B to the slowest branch, even without faults. The fix needs a new kind of step.
