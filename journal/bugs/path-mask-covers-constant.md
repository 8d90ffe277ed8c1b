# A mask of a path segment covers constant paths too

Found by a model developer, while fixing [padded query values](padded-query-value.md).

**How it showed.** Beside `/items/17` with a new number in each run, `/items/featured` is named `items._@2`. It gets its faults, under the name of the other endpoint.

**Cause.** A learned mask matches every segment in its position. UUIDs are masked without learning, and have no such effect.

**Open.** Two designs were rejected on paper, and none was built. Sparing the names that two runs share depends on which request a worker ran first, so workers would
disagree. Sparing words leaves some random ids unmasked, and stored findings on `items._@2` would no longer replay.

**Test.** `CallNamesIT.aMaskOfAPathSegmentSparesAConstantPath` is expected to fail.

**Closed for the build.** The ids are unchanged, but fault sets and symptoms now decide the exit code (../acceptance-pins.md). `PinnedAcceptancesIT` replaces the expected failures on ids.
