# A large listing of witnesses is repeated in full

**Found by** the measurement of linkedin-parseq in [hard-meshes.md](../hard-meshes.md), which ran three whole listings of size 3. It costs time, and never an answer.

**Cause.** A later listing searches only the families that the first has deferred, unless those pass `DeferredFamilies.MAX_BYTES`. Each job's list names its faults by text, and all lists repeat the same 1,440 names.
`RoundBenchmark` with seed 23, on 32 cores and without the limit, showed:

| jobs of the first listing | serialized lists | with shared names |
| --- | --- | --- |
| 34,000 | 42 MB | 10 MB |
| 88,000 | 349 MB | 90 MB |
| 186,000, unfinished after 45,000 CPU s | 760 MB | 197 MB |

**Fix, in part.** The lists share their names, and the coordinator keeps the rest unparsed. The limit is now 128 MiB of heap, which holds about 500 MB of serialized lists instead of 32. `DeferredFamiliesTest` failed before.

**Still open.** linkedin-parseq passes the new limit too, and no gain in time was measured on any mesh. I took the early rate of 0.3 kB a job for the whole listing, but it grows fourfold as more hypotheses get witnesses.
A limit that holds this mesh would take a large share of a coordinator's heap. Not tried: compressing the lists, and keeping a job's own family in place of its list.
