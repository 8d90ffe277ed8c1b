# A predicted set that fails an export was listed under the wrong finding

**Found by** the independent checker of 0.6.0, and diagnosed by an independent model tester. The sets and the exit code were right.

**How it showed.** `host-outage:n1` fails two exports, of which the second carries the spans through which the first one's failure is traced. Its run has the cause `app-export`. It was derived
with those spans, and listed under `store.put`. With `service-delay`, one export was enough: the derived cause named the call that a late collector waited for. Where every set of a derived cause
lost those spans, `FindingTable` corrected one set and class in each round: 275 rounds for 16 classes.

**Cause.** The lineage did not know which spans an export carries.

**Fix.** A mesh's evidence now lists them (`SpanExports`), and `SurvivingTrace` removes them from a derived trace before its cause is traced. No run's cause, digest or finding id changes. The lazy traces
of the family search show only the slowest call of a late handler, so such a set is derived whole if spans are lost. The list holds only services that a telemetry step can call, so it is empty and costs nothing on most meshes.

A target command reports no such list. There, a probe of the client that fails in a later stage teaches nothing, so a whole run must show that failure. If it loses spans, each set behind it runs.
That is exact under the promise that loss of evidence is behaviour. It costs a target command with probes a whole run for each such failure of its client.

**Test.** `LostSpansCauseTest`. Each of the three parts was removed in turn, and a test failed. The checker cases `races-2005394`, `telemetry-76910628` and `telemetry-77150678` failed before, and agree now.

**Other options.**

| option | why not |
| --- | --- |
| Name every failed export in the cause | Exports usually share a collector, so it would split findings and change their ids. |
| Name them only in the derived cause | Each such set runs, and refutes the lineage if it lost no span. |
| A provisional cause for each set that fails two exports | `FindingTable` corrects one set and class in each round, and one export can be enough. |
| Trace no callee of a failed export | It is exact, but merges the findings of all defects behind one export and changes their ids. |

An upgraded campaign [needed a new evidence version](upgrade-keeps-wrong-export-cause.md) too.
