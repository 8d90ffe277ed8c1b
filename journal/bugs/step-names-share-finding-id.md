# Steps such as `encoder.h264` and `encoder.h265` shared an id

- **Found by** an independent model tester.
- **Symptom:** The acceptance of one hid a new defect of the other.
- **Cause:** The mask for ids in URLs applied to every call's name.
- **Fix:** A call that declares its endpoint, as each of a mesh does, is not masked. In a command's calls, a word with a number is kept.
- **Test:** `DistinctDefectsTest.eachEndpointAndStepHasOneFindingUnderAnyNameOfItsCallers`.
- **Cost:** New ids. URLs [followed later](templated-paths-share-finding-id.md).
