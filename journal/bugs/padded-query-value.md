# A query value with Base64 padding was taken for a path segment

Found by a model developer, by reading the code.

**How it showed.** A varying `?cursor=b2Zm==` gave the name `items._`, which then also covered `/items/featured`. A value that was padded in only some runs was
never masked.

**Cause.** `NameTemplates.getKey` found no key in any segment that ends with `=`.

**Fix.** Only a segment whose every `=` is padding has no key. A fault with the former name is an alias of the call, so stored findings replay.

**Test.** `aMaskOfAPaddedQueryValueSparesAConstantPath`, `aQueryValueWithVaryingPaddingIsMasked` and `aFaultWithTheFormerMaskOfAPaddedQueryValueReplays` in
`CallNamesIT`.

**Cost.** The fault ids and finding ids of such calls change.
