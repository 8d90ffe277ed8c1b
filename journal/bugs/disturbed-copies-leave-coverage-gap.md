# Copies that disturbed each other left a coverage gap

Found by CI.

**How it showed.** Now and then, a correct system whose copies share a file ended as `incomplete`.

**Cause.** The other copy failed a response, and only one of its windows. `FailedResponseWatch` recorded that as a gap, which outlasted the new search with one
copy. So did the gaps of a check whose outcome changed, and of a call that could not be repeated.

**Fix.** `CoverageGaps` withdraws those gaps when the copies prove to disturb each other, and ignores any that an earlier trial adds afterwards. The watch of a failed response first tries
one copy. No other restart withdraws a gap: it explains nothing, and a rare event may not recur.

**Test.** `PassEvidenceIT.theGapsOfCopiesThatDisturbedEachOtherDoNotOutlastTheirSearch`.

**Cost.** If a late failure really varies, the search starts again once.
