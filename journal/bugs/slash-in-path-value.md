# A varying path value with slashes prevents a verdict (open)

- **Found by:** an independent model tester.
- **Symptom:** A correct service that calls `PUT /blobs/<standard Base64>` was still `incomplete` after 8 minutes, as under 0.3.0. With URL-safe Base64 it passed in 44 s.
- **Cause:** Each slash starts a segment, and `NameTemplates` merges only names with equally many segments.
- **Considered, not implemented:** A mask over several segments, as for [query values](slash-in-query-value.md). No key delimits a path value, so the mask of `/blobs/<value>` would
  also cover `/blobs/<value>/meta`, and merge different calls. Masking all that resembles Base64 would rename calls with constant values, whose findings would then not replay.
- **Test:** `CallNamesTest.base64ValuesWithSlashesInAPathGetOneName` is expected to fail.
