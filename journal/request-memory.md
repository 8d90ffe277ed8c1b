# The memory of a campaign's requests

## The problem

Accepted campaigns exhausted the heap of every coordinator, and each restart died again. The size limit counted encoded bytes after the entry had been
applied, and assumed four times that on the heap. 100,000 requests of 4 attributes stored 5.6 MiB and held 158 MiB: a parsed message, a `TreeMap` and a list for each.

## The design

| option | outcome |
| --- | --- |
| A larger factor on the stored bytes | It would end campaigns with large results that fit, and still act after the entry is logged. |
| Refuse the entry when it is applied | The coordinators' heaps may differ, so they would disagree. |
| **A compact table, and admission by the leader** | Chosen. `RequestTable` stores each string once, and `AttributeMap` is one array. `HeapEstimate` scans the table without decoding it. `SizeLimit` reserves the estimate until the entry is applied, so concurrent submissions cannot pass the limit together. |

An old log is converted while it is applied, so a cluster that 0.4.0 could no longer start starts with the same heap of 288 MiB, and can cancel.

## Figures

The live heap after one submission, in the guarded search; the other two differ by under 10% or 0.5 MiB.

| requests | attributes | seeds | stored | held | estimate |
| --- | --- | --- | --- | --- | --- |
| 100,000 | 4 | 1 | 1.5 MiB | 46 MiB | 61 MiB |
| 20,000 | 20 | 1 | 0.9 MiB | 12 MiB | 17 MiB |
| 2,000 | 4 | 50 | under 0.1 MiB | 1.0 MiB | 2.6 MiB |

The first estimate charged 300 bytes for each request under each seed, in case a search opened a task for each. None does: the last row was estimated at 29 MiB,
which would have refused campaigns that fit.

## The lock during a submission

The leader validated a submission and every coordinator indexed its requests while holding the lock that polls need. The times are for the first submission of a JVM, with 100,000 requests, on three busy cores.

| change | 4 attributes | 20 flags |
| --- | --- | --- |
| Before: validation, and applying the entry | 1.3 and 1.2 s | 14 and 11 s |
| `Request` mixes its hash code | 1.0 and 0.5 s | 0.8 and 0.6 s |
| Both run without the lock (`PreparedSearches`), which leaves | 0.2 s, and 0.02 s later on | the same |

I expected decoding to dominate. But the hash code of a map is a sum, and 95,318 distinct combinations of flags had 2,781 of them. The thread that applies entries still waits for the indexing, so results are
acknowledged that much later. A resume indexes under the lock. Each new attribute test also evaluated all earlier tests again for every request; now it splits the present classes.
