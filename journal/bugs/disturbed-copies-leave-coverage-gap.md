# Copies that disturbed each other left a coverage gap

Found by CI.

**How it showed.** Now and then, a correct system whose copies share a file ended as `incomplete`.

**Cause.** The other copy failed a response, and only one of its windows. `FailedResponseWatch` recorded that as a gap, which outlasted the new search with one
copy.

**Fix.** The watch first reduces the system to one copy, which ends the trial. It records the gap only if its trial is still current.

**Test.** `RealServicesIT.copiesThatShareAFileGiveNoFalseFinding`, which fails without the fix only in some runs.

**Cost.** If a late failure really varies, the search starts again once.
