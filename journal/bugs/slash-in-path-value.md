# A varying path value with slashes prevented a verdict

- **Found by:** an independent model tester.
- **Symptom:** A correct service that calls `PUT /blobs/<standard Base64>` was still `incomplete` after 8 minutes, as under 0.3.0. With URL-safe Base64 it passed in 44 s.
- **Cause:** Each slash starts a segment, and `NameTemplates` merges only names with equally many segments.
- **Rejected on paper:** A mask over several segments, as for [query values](slash-in-query-value.md). It would also cover `/blobs/<value>/meta`, and a name has lost the value's leading and double slashes.
  Masking all that resembles Base64 would rename calls with constant values, whose findings would then not replay.
- **Fix:** `PathTokens` learns the prefix and the length of a random Base64 value from two targets, whether or not they have a slash. Slashes in that range are then no separators, and the usual mask applies.
  The test also showed that a value with `jWt` in it took its padding for a credential.
- **Test:** `CallNamesTest.base64ValuesWithSlashesInAPathGetOneName`, which now starts from targets and not from names, and `.slashesBesideABase64ValueStaySeparators`.
- **What stays:** A value whose length varies or is under 16, and a path with a second varying value other than a UUID or the time.
