# A varying query value with slashes prevented a verdict

Found by an independent model tester.

**How it showed.** `?checksum=BASE64` gave coverage gaps for calls that only some requests make.

**Cause.** A name has a dot for each slash, and only names with equally many segments shared a mask.

**Fix.** If two names have no common template, `NameTemplates` compares them again with each query value as one segment. That mask is applied before slashes
become separators, so it covers no flag and no digest of a body. Another character for the slash was rejected, since it renames stable calls such as `?path=/a`,
and with them stored findings.

**Test.** `CallNamesIT.aQueryValueWithAVaryingNumberOfSlashesIsMasked`.

**A regression.** The first fix applied every mask in that way, so one learned from `?name=ID` merged the constants `config/prices` and `config/taxes`. Another
independent model tester found it. Only masks learned from values with slashes now do. `CallNamesIT.aMaskOfValuesWithoutSlashesSparesConstantsWithThem` shows it.
