# A mesh with millions of parts exhausted the heap

- **Found by:** an independent model tester of 0.6.0.
- **Symptom:** Exit code 4 after 33 s, for a file of 16 KB.
- **Cause:** Every part was created before the count was checked.
- **Fix:** The count is checked after each flow and scope.
- **Test:** `PartViewsTest.partsPastTheLimitAreRefusedBeforeAllAreCreated`.
