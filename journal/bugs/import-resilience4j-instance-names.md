# The name of a Resilience4j instance was misread twice

- **Found by:** an independent model tester of 0.7.0.
- **Symptom:** The unread keys of an instance named `health` were not listed. An instance did not inherit from the config of its own name, as it does since version 2.3.
- **Cause:** The filter for irrelevant keys tested the instance's name too, and the chain of configs always ended in `default`.
- **Fix:** The filter skips the name. The version is unknown, so both chains are alternatives, and the pessimistic values count.
- **Test:** `TracedRetriesTest.theUnreadKeysOfAnInstanceAreListedWhateverItsName`, `.anInstanceMayInheritFromTheConfigOfItsName`.
