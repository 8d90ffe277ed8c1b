# Two `new` findings after a night of the inferred search

Found by a model, with a generated mesh.

**How it showed.** The next night had another seed and `--max-faults 1`, and reported two `new` findings on the same mesh.

**Cause.** Not the seed: with one search in both nights, that change gave none. The smaller scope chose the whole-run search, whose causes differ. One of the two was `new` with the old seed too.

**Fix.** None; it is the known issue of ids that depend on the search. Matching a finding through the id of a rerun was rejected: an accepted retry budget
would then cover a removed retry of the same call, since both have one whole-run id.

**Test.** `DistinctDefectsTest.spentRetryBudgetHasOneIdInBothSearches` is the expected failure.

**Closed for the build.** The ids are unchanged, but fault sets and symptoms now decide the exit code (../acceptance-pins.md). `PinnedAcceptancesTest` replaces the expected failures on ids.
