# The leads on the search

An independent model tester of 0.6.0 left these leads. This is what became of each.

| lead | result |
| --- | --- |
| Hedged calls behind one bulkhead are far slower than `exhaustive` | Open, and costs only time. `races-5000571` passed 100 s on a loaded machine. Half of the samples of a profile derive single sets, since a bulkhead turns the lanes off. No fix was tried. |
| `max_attempts` on hundreds of services | Open, and costs only time. 300 bounds took 36 s at one fault on a loaded machine. A third of the samples are in `CounterBounds.computeSummary`. No fix was tried. |
| `dependencies` removes the telemetry | [Fixed](bugs/dependencies-ignore-telemetry-attempts.md). |
| `replay` compares the reason's text | [Fixed](bugs/replay-compares-exceeded-amount.md). |
| A resumed campaign without parts and its baseline | Not run. It shares the code of [this fix](bugs/resumed-parts-break-next-baseline.md). |
| A part's mesh is parsed again as YAML | [Fixed](bugs/parts-refuse-escaped-attribute.md). |
| Large meshes of version 2, small heaps and the plain lane loops have met no oracle | Not run. |
