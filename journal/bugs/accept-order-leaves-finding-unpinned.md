# The order of two acceptances decided a pin

Found by an independent model tester of 0.6.0.

**How it showed.** If a problem was accepted before that of a counter, its finding that also exceeds the counter was not pinned, and the next night failed.

**Cause.** `ldfi accept` pinned only what was accepted at that moment.

**Fix.** It pins that finding in any case, with the id of the counter's finding. The finding counts as accepted once that one is, also on a night that lacks it.

**Test.** `AcceptCommandTest.problemsAreAcceptedInAnyOrder`.
