# Defects behind two templated paths, or in `h264` and `h265`, shared an id

- **Found by** an independent model tester.
- **Symptom:** On real services, the acceptance of one such defect covered the other.
- **Cause:** A cause in the entry service had only the number of its step, and a word with two digits in a URL counted as an id.
- **Fix:** The attributes in the steps' paths belong to the cause, unless they look like ids (`EntryEndpoint`). A word with a number is kept. The id of 0.3.0 stays a former id.
- **Test:** `ServiceFindingIdsIT`.
- **Cost:** One defect has a finding for each value such as `alice` or `user42`. Two findings for one defect are safer than one for two.
