# Masking credentials in call names merged different calls

Found by an independent model tester.

**How it showed.** `?token=BTC` and `?token=ETH` got one name. A correct system ended as `incomplete` on a cluster, and a finding of 0.3.0
on `?page_token=p2` did not replay.

**Cause.** Every parameter with the name of a credential lost its value in the name of its call.

**Fix.** That masking is undone, since a wrong answer is worse than the leak. So the names in
[credentials-in-reports](credentials-in-reports.md) are open again. A digest in place of the value, with the old id as an alias, is not
tried yet.

**Test.** `CredentialsIT.noCredentialIsStoredOrPrinted` is expected to fail.

**Cost.** A credential in a call's target appears in its fault id.
