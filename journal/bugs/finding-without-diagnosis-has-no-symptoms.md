# The pins of later findings lacked their failed calls

Found by a model's review of the project's records.

**How it showed.** Beyond the first 25 findings, or 100 on a mesh, an accepted finding covered a newly broken fallback.

**Cause.** Those calls come from the diagnosis, and only the first findings got one. Accepted findings come last.

**Fix.** Other targets get up to 1,000 diagnoses. On a mesh, `accept` runs a missing one. A night traces the pinned experiment if its own diagnosis is of another.

**Open.** Only one run of each finding is traced, a key without a colon has no statement, and an attribute in a key is ambiguous for a request that was not pinned. A symptom in each judgement would close the first, but changes the log and the workers' reports; it was not tried. `FindingIdKnownIssuesTest` and `PinnedAcceptancesIT` have the three expected failures.

**Test.** `PinnedCountsTest.brokenFallbackOfTheThirtiethFindingIsCompared`, `brokenFallbackIsComparedOnThePinnedRequest`.
