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

**Open.** A digest has no key, since every worker and replay must give the same name and they share no secret. So it confirms a guess of a short or weak
value. `CallNamesIT.theNameOfACallDoesNotConfirmAGuessOfItsCredential` is expected to fail.
