# The leads on the search

An independent model tester of 0.6.0 left these leads. This is what became of each.

| lead | result |
| --- | --- |
| Hedged calls behind one bulkhead are far slower than `exhaustive` | Open, and costs only time. `races-5000571` passed 100 s on a loaded machine. Half of the samples of a profile derive single sets, since a bulkhead turns the lanes off. No fix was tried. |
| `max_attempts` on hundreds of services | Open, and costs only time. 300 bounds took 36 s at one fault on a loaded machine. A third of the samples are in `CounterBounds.computeSummary`. No fix was tried. |
| `dependencies` removes the telemetry | [Fixed](bugs/dependencies-ignore-telemetry-attempts.md). |
| `replay` compares the reason's text | [Fixed](bugs/replay-compares-exceeded-amount.md). |
| A resumed campaign without parts and its baseline | Reproduced on 0.6.0, whose next night exits with 4, and gone with [this fix](bugs/resumed-parts-break-next-baseline.md). A resumed `run --cluster` with parts also gives the next night the right sets. |
| A part's mesh is parsed again as YAML | [Fixed](bugs/parts-refuse-escaped-attribute.md). |
| Large meshes of version 2, small heaps and the plain lane loops have met no oracle | In part. On a heap of 128 MiB and without the Vector API, 8 meshes with 256 or more request classes agree with the oracle at three faults, partly by sampling, and 4 passed a timeout of 60 s on a loaded machine. Whether a `RunGraph` met that heap was not recorded. Meshes of 5,000 points were not run. |

## The independent checkers after these fixes

All runs used the mode `simulated`, new seeds, a budget of 20,000 spans for the oracle and a timeout of 10 s, on a loaded machine. No case differed in its sets, counts or causes.

| build | agree, first checker | agree, second checker | timed out | skipped for their scopes |
| --- | --- | --- | --- | --- |
| two earlier builds with the fix of the causes | 14,964 | 1,169 | 50 | 230 |
| 26e89d4f | 11,910 | 623 | 22 | 94 |

These timed out, and were not compared:

- `v1`: small-91003123 small-93005000 counters-94001204 races-95001105 midrun-101001381 counters-102001890 small-103000609
- `v2`: telemetry-92000003 races-92000034 races-92000046 small-92000052 small-92000072 small-92000124 small-92000132 counters-92000185 small-92000200 races-92000250 small-92000268
  races-92000282 small-92000316 races-92000406 telemetry-92000407 small-92000440 counters-92000649 small-92000716 small-92000720 races-92000850 races-92000874 counters-92000925
  telemetry-92001043 races-92001070 races-96000002 classes-96000034 small-96000035 counters-96000036 classes-96000049 classes-96000059 classes-96000114 classes-96000124 races-96000147
  telemetry-96000153 telemetry-96000158 telemetry-96000183 telemetry-96000188 classes-96000204 counters-96000246 counters-96000266 counters-96000281 counters-96000331 classes-96000334
  classes-96000344 small-96000360 small-96000370 races-104000006 small-104000048 small-104000076 telemetry-104000091 small-104000092 races-104000118 small-104000152 counters-104000153
  races-104000206 races-104000210 counters-104000217 telemetry-104000283 counters-104000385 races-104000386 telemetry-104000423 races-104000478 telemetry-104000623 races-104000686
  counters-104000729
