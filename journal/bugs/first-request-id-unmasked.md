# A generated id in a call of only the first request was never masked

Found by an independent model tester.

**How it showed.** A get-or-create service that calls `PUT /keys/RANDOM` in its first request ended as `incomplete`, with or without a defect. 0.3.0 found the
defect.

**Cause.** Masks come from comparing two runs, and no two first requests were compared before the name was used.

**Fix.** If the first run of a baseline has a name that no later one has, `BaselineRecorder` restarts the system and compares another first request with it.

**Test.** `CoverageIT.generatedIdInACallOfOnlyTheFirstRequestIsMasked`.

**Cost.** One restart for each baseline of such a system.
