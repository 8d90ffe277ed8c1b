# An acceptance covered another key without a colon

- **Found by:** an independent model tester.
- **Symptom:** With a failing `get keycart` accepted, a night on which `get keyprice` failed at the same attempt exited with 0.
- **Cause:** Only a key with a colon got a statement, so the pin had nothing to compare.
- **Fix:** Such a key gets a 16-bit digest of its first words, as `user_cart` in `user_cart_17`. A pin of an earlier release has no digest, and is compared as before. Finding ids are unchanged.
- **Rejected:** The words themselves. Nothing separates a name from a user or a token in such a key, and users commit the lock file. A digest of the whole key would make every new id or session `worse`.
- **Test:** `PinnedAcceptancesIT.anotherKeyWithoutAColonIsWorse`, `StatementsTest.keysWithoutAColonAreComparedByTheirFirstWords`, `FaultedCallsTest`.

A key that starts with no word, and words after an id, are still not compared. Two keys have one digest with a chance of 1 in 65,536.

**The fix caused a regression,** which an independent model tester found. A digest covers a user's name, so `profile_bob` as the friend of one night and the user of the next made an unchanged system `worse`.
Digests are now compared only within one request (`FaultedCallsTest.keyDigestIsComparedOnlyWithinOneRequest`). The proxy computes them without knowing the request, so it cannot mask its attributes first.
