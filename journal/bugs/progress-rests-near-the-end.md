# The progress rested at 99.99%

**Found by** our own runs of istio-layered (R39).

**Cause.** The line showed the share of the sets that is decided. The last 0.01% are the borderline ones, and take most of the time. A listing showed no progress at all.

**Fix.** The line shows the jobs that are done and left, for every search that the round waits for, and the share only up to 99%. No estimate of the remaining work is shown, because a job
can divide into any number of others.

**Test.** `ProgressDisplayTest.longProofShowsItsJobsAndNoShareThatRestsNearTheEnd`.
