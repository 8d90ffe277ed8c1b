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
stay exact, and `--all-requests` remains. An exact and fast answer would need the family search to report degraded results and attempts. That is not built.

The sample missed a request whose fallback has a conditional step, since its run without faults reaches nothing new. It now has a request for each condition
(`DependenciesTest.sampleHasARequestForEachConditionOfAFallback`). Combinations of conditions are the classes themselves, so no sample covers them, and
`sampleHasARequestForEachCombinationOfConditions` is expected to fail.
