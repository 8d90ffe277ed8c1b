# A finding was resolved although its set in another scope still failed

- **Found by:** a model's reading of the fix in merged-scopes-resolve-open-finding.md, and then reproduced.
- **Symptom:** Monday found one id under a crash and under a dropped request. Tuesday injected only drops, and found it again. After a fix for the drops, Wednesday said `resolved`, and later nights forgot the crash.
- **Cause:** Tonight's record replaced the earlier one, which was kept only if its set was larger.
- **Fix:** An earlier record whose set tonight's options exclude joins `other_scopes`. That list grows only when the options change.
- **Test:** `PartChainTest.setOfAnExcludedScopeStaysOpenBesideASetOfEqualSize`.
