# An acceptance covered a key that an attribute selects

- **Found by:** an independent model tester.
- **Symptom:** A failure at `cart:items` was accepted for the request `view=cart`. The next night sampled only `view=price`, failed at `price:items`, and exited with 0.
- **Cause:** An attribute in a key is taken for data, as a user's name must be. Only a request that had passed in the pinned sample could refute that.
- **Fix:** If the finding affects no pinned request, the pinned experiment runs again. If it passes although it reaches its faults, the attribute selects the call, and the finding is `worse`.
  That costs one or two reruns for each such finding.
- **Test:** `PinnedAcceptancesIT.keyPrefixThatAnAttributeOfAnUnpinnedRequestSelectsIsWorse`. `anotherUserNameInAKeyStaysAccepted` is the correct twin.

**No fix is possible if the pinned request still fails.** Let Monday sample only `cart`, and Tuesday only `price`. System A requires the key of every request on both nights. System B requires only that of `cart` on
Monday, and every key on Tuesday. All of Monday's runs are equal in A and B, and on Tuesday the systems are the same, so no rerun tells them apart. A is unchanged and must stay green, and B has a new defect.
`furtherKeyPrefixThatAnAttributeOfAnUnpinnedRequestSelectsIsWorse` is B, and is expected to fail.

The premise was checked on both programs: their Mondays have the same 3 experiments, and `accept` writes byte-identical lock files. Running `price` on Monday would tell them apart, but only the sample names an attribute's values, and Monday's build is gone on Tuesday.
Failing both is possible, and breaks the promise that an unchanged system stays green under another sample (`anotherUserNameInAKeyStaysAccepted`).
