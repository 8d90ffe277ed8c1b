# A varying query value with slashes prevents a verdict

Found by an independent model tester.

**How it showed.** `?checksum=BASE64` gave coverage gaps for calls that only some requests make.

**Cause.** A name has a dot for each slash, and only names with equally many segments share a mask.

**Fix.** None; the bug is open. Two designs were rejected without an implementation. Another character for the slash renames stable calls such as `?path=/a`,
and with them stored findings. A mask over several segments also covers a flag or the digest of a body, and so merges different calls.

**Test.** `CallNamesIT.aQueryValueWithAVaryingNumberOfSlashesIsMasked` is expected to fail.
