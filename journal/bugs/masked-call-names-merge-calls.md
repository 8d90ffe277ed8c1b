# Masking credentials in call names merged different calls

Found by an independent model tester.

**How it showed.** `?token=BTC` and `?token=ETH` got one name. A correct system ended as `incomplete` on a cluster, and a finding of 0.3.0
on `?page_token=p2` did not replay.

**Cause.** Every parameter with the name of a credential lost its value in the name of its call.

**Fix.** Each credential becomes a digest (`CredentialDigests`), so different values keep different names. A fault with the plain value is an alias of the call.

**A second cause.** With only that, a comparison with a baseline of 0.3.0 called each such finding resolved and new, and dropped its acceptance: its id and its
fault sets had changed. `MaskedNames` now gives the earlier causes and sets the digests of the current campaign before they are matched.

**Test.** `CredentialsIT`, `CallNamesIT.callsThatDifferInACredentialKeepTwoNamesAndTheirFormerOnes`, and `StoredCredentialsIT` on a result of 0.3.0.

**Cost.** Such fault ids change, and finding ids unless the value has a digit.

**Later: the digest confirmed guesses.** It had no key, so `cvv=123` took 1,000 tries. Every worker, baseline and replay must give the same name.

| option | judgement |
| --- | --- |
| A generated key for each user or cluster | A new CI machine would rename the faults every night. |
| A slow or a shorter digest | 1,000 tries stay cheap, and 8 bits of a CVV are most of it. |
| A common mask for all credentials | That is this bug. |
| The mask `_` for guessable values | Built first. `StoredCredentialsIT` failed: a stored finding on a password lost its acceptance. |
| A constant digest for passwords, card numbers and CVVs, and an HMAC if `LDFI_DIGEST_KEY` is set | Chosen. Those values are guessable by nature, and rarely tell two calls apart. |

Without a key, a short token, and a short value in the digest of a body or header, stay guessable. Tests: `CredentialDigestsTest` and `CallNamesIT.theNameOfACallDoesNotConfirmAGuessOfItsCredential`.

**No default key exists.** A name must be equal on every machine and in every night, and differ between two values of one call. Whatever computes such a name without a
secret also tests a guess. A key in the output directory is shared with the results, and a lock file of acceptances has no baseline to inherit it from. So a short
credential has a constant digest, unless one handler succeeds with several values (`CredentialDigestsTest.aShortTokenThatTellsCallsApartIsNotConfirmedWithoutAKey`, an expected failure). The verdict now names each
call without faults whose digest confirms a credential of under 16 characters (`CallNamesIT.theVerdictNamesEachCallWhoseDigestConfirmsAGuess`).
