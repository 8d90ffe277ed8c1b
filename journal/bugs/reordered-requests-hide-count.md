# Another order of requests hid a larger count

Found by an independent model tester of 0.6.0.

**How it showed.** A double charge was accepted. With two lines of `--requests` swapped, a triple charge was `ongoing` and the night exited with 0.

**Cause.** Only the first request of a class runs, and counts of different requests were not compared. An attribute with the value 2 also masked the count 2.

**Fix.** The pin stores its experiments, and the night runs them again (../acceptance-decision.md). Small numbers are no longer masked as attributes.

**Test.** `PinnedCountsTest.otherFirstRequestHidesNoCount`, `commandRunsThePinnedRequestAgainOnEveryLaterNight`.
