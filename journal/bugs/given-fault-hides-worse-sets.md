# No set was worse than the baseline under a given fault

Found by a model developer, from reading.

**How it showed.** With `--given`, a finding with further sets stayed `ongoing`.

**Cause.** The search for an uncovered set needs a scope that holds every subset. The baseline's scope required the given fault, so it excluded the empty prefix and thus every set.

**Fix.** `Coverage.canInject` adds the given faults before it checks.

**Test.** `PinnedSetsTest.furtherSetUnderAGivenFaultIsWorseThanTheBaseline`.
