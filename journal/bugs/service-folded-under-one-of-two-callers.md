# A service's problem was folded into that of one of its two callers

- **Found by** a model developer, who applied the changes that the problems name.
- **Symptom:** The named change left a finding of its problem in place.
- **Cause:** A call counted as required only if it had a finding. It has none if another call always fails first under the same crash.
- **Fix:** The mesh's `map` entries show which calls are required.
- **Test:** `ProblemsTest.aSecondCallerWhoseFailureIsHiddenByTheFirstStillRequiresTheService`.
- **Cost:** Such a service is a problem of its own, which the caller's acceptance no longer covers.
