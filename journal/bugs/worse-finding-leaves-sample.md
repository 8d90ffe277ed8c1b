# A worse finding turned green without a fix

Found by an independent model tester of 0.6.0, from reading.

**How it showed.** Once the request of its further set left the sample, the finding was `ongoing` and accepted.

**Cause.** Only findings with an absent id were run again.

**Fix.** The experiment that exceeded the pin is stored in `pin-evidence.json`. Later nights inherit it and run it, until it passes or is pinned.

**Test.** `PinnedSetsTest.worseFindingStaysWorseWhenTheRequestOfItsFurtherSetLeavesTheSample`.
