# A user's name at the start of a key entered a finding id

Found by an independent model tester.

**How it showed.** An accepted defect behind `GET alice:cart` was new when the next night sampled `bob`.

**Cause.** `TableNames` took the text before the first colon for the table. It did so in `select id::text from orders` too.

**Fix.** Leading segments that equal an attribute of the request are masked, and the next name enters the id. So `alice:cart` and `alice:prices` now differ.

**Rejected.** Masking every such prefix would give `cart:17` and `price:17` one id if an attribute selects between them. An extra id fails a build, but a shared one hides a defect.

**What failed.** The first fix put [generated ids](key-suffix-enters-id.md) into the finding id.

**Test.** `TableNamesTest`, `CommandCampaignIT.commandsOnDifferentTablesGiveDifferentFindings`.

**Limits.** `alice:17` still has an id for each user, and so does a name that is no attribute (an expected failure in `TableNamesTest`). If an attribute selects between `cart:items` and `price:items`,
they have one table (an expected failure too).

**Closed for the build.** Pins compare the keys (../acceptance-pins.md). `PinnedAcceptancesIT` replaces those expected failures.
