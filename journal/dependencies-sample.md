# Dependencies of a mesh with many request classes

## The problem

`ldfi dependencies` ran every single fault on one request of each class. On first-night-dubbo (seed 5, 4,755 injection points) 20 requests took 478 s and 850 CPU s on 2 cores, so its 2,000 would have taken many CPU hours.

## Options

| option | result |
| --- | --- |
| The optimizing compiler and the parallel collector, in place of the launcher's options for a quick start | About 6 ms a run in place of about 9. Kept, and far from enough. I had expected a factor of three. |
| A faster emulator | Its profile is flat: no method has over 15%. Not tried. |
| Service-wide faults on every class, and the others once | An estimated 1,500 CPU s or more. Not built. |
| **A sample**: the 16 largest classes, and each further one that reaches a new fault | 36 s and 62 CPU s on 2 cores, for 855 of the 2,000 requests. |

The sample is a weaker answer: a service that it spares may fail another request. So the output counts only the requests that ran and names the others as not tested, small meshes
stay exact, and `--all-requests` remains.

The sample missed a request whose fallback has a conditional step, since its run without faults reaches nothing new. It now has a request for each condition
(`DependenciesTest.sampleHasARequestForEachConditionOfAFallback`). Combinations of conditions are the classes themselves, so no rule on the conditions covers them.

## The search chooses the rare requests

I had thought that an exact answer needs the family search to report degraded results. It does not: on a copy of the mesh that expects only `ok`, a degraded answer is a failure. So two searches for one
service-wide fault name the requests that each fault fails or degrades, and the sample takes one of each. Covering the nested conditions of each step was rejected on paper, because it misses latencies that add up.

| mesh | CPU s of both searches, in one run on a loaded machine, on one thread with a heap of 1 GiB |
| --- | --- |
| first-night-dubbo and istio-layered, which have only `outage` | 17 and 21 (with 2 GiB) |
| The same as version 2, with three kinds | 31 and 51 |
| aws-cells and linkedin-parseq, seed 23 | 21 and 11 |
| The largest flow of the generated company | 131 |

Only a mesh that is sampled pays this. The numbers of affected requests and of attempts remain the sample's. A search stops after 20,000 runs, and a loss that it has not found by then can still be missed;
the first two meshes needed 120 to 247.
