# With a given fault, each finding's set was listed twice

**Found by** the independent checker of version 2, on an unreleased build: `telemetry-330000001` and five more cases.

**How it showed.** With `--given` or a scope that gives a fault, `fault-sets` printed one set of each finding twice.

**Cause.** The export had begun to add the representative of each finding that the failing sets lack. A client's findings include the given faults and a search's sets do not, so every representative seemed to be missing.

**Fix.** `Finding.addRepresentatives` removes the given faults first, for the command line and for `LocalCampaign`.

**Test.** `PartViewsTest.setWithAGivenFaultIsListedOnce`.
