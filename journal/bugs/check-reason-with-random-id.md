# A finding did not replay if its check printed a hexadecimal id

- **Found by:** an independent model tester.
- **Symptom:** The replay had another reason.
- **Cause:** Only UUIDs and times were masked.
- **Fix:** Words of six characters or more in which the failing runs differ are masked.
- **Test:** `PassEvidenceIT.anIdThatTheCheckPrintsIsNoPartOfTheReason`.
- **Cost:** It needs two failing runs, so `repeats: 1` does not get it.
