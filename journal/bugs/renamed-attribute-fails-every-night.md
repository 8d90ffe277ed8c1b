# A renamed request attribute failed every later night

- **Found by:** an independent model tester.
- **Symptom:** Correct services exited with 3, because the request of an old finding could not be sent.
- **Cause:** An invalid request was taken for an unavailable target.
- **Fix:** `InvalidRequestException` makes it a rerun that missed its faults: `unknown`, with the reason and exit code 0.
- **Test:** `EntryServicesIT.findingWhoseRequestIsNoLongerValidIsUnknownAndFailsNoBuild`.
- **Cost:** None. Reruns on a cluster are unchanged, and still have no answer for such a request.
