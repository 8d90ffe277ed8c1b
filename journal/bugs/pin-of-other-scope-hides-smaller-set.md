# The pin of a scope of outages hid a smaller set

Found by an independent model tester of 0.6.0.

**How it showed.** With a new sample, a finding that had needed two crashes and now needed one printed `1 worse` and exited with 0.

**Cause.** The sets of another sample counted only below the smallest pinned size. An outage of another scope made that 1.

**Fix.** The minimum is taken over the sets that tonight's part can inject.

**Test.** `PinnedSetsTest.setOfAnotherScopeDoesNotHideASmallerSet`.
