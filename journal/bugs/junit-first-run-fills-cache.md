# A retained cache hid a defect from `@LdfiTest`

- **Found by:** an independent model tester of 0.6.0.
- **Symptom:** A cache in a static field or in the test instance made the test pass over a call without a retry.
- **Cause:** The run without faults that precedes the search ran once and was compared with nothing. It filled the cache, and all later runs agreed.
- **Fix:** That run is repeated and compared like any other. If a run takes several passes, the first passes are compared too.
- **Test:** `EscapedRunsTest.cacheThatTheFirstRunFillsIsNoPass`.
