# The pins of later findings lacked their failed calls

Found by a model's review of the project's records.

**How it showed.** Beyond the first 25 findings, or 100 on a mesh, an accepted finding covered a newly broken fallback.

**Cause.** Those calls come from the diagnosis, and only the first findings got one. Accepted findings come last.

**Fix.** Other targets get up to 1,000 diagnoses. On a mesh, `accept` runs a missing one. A night traces the pinned experiment if its own diagnosis is of another.

**The runs of other sets.** Only one run of each finding is traced, so a fallback that broke only under another set stayed accepted. Tracing more would lengthen every night, and `accept` must not
start a command. A pin of a command or a simulation now has the evidence digests of four other runs. An unchanged system repeats them and needs no trace. A changed run is traced, and a server error without a fault in it is
unproven, since the pin cannot say whether it is new (`PinnedCountsTest.fallbackThatBreaksOnlyUnderAnotherPinnedSetIsNotCovered`). A request with a credential gets no digest, and a mesh none at all: its traces change with every latency.

**No fix exists for two kinds of key.** Let the pinned request have `user=cart` and use the key `cart:items`, and tonight's have `user=price` and use `price:items`. A system with one list for each user gives the same traffic as one in which
the attribute selects another table. Likewise `keycart` and `keyprice` can be two tables, or the session ids of two runs. The first system of each pair must stay green, so no rule on that traffic fails the second. Only a run of the pinned request tells the
first pair apart, and `anotherKeyPrefixThatAnAttributeSelectsIsWorse` has that case. `PinnedAcceptancesIT` has the two expected failures.

**Test.** `PinnedCountsTest.brokenFallbackOfTheThirtiethFindingIsCompared`, `brokenFallbackIsComparedOnThePinnedRequest`.
