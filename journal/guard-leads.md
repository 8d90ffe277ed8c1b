# The leads on received directories and input limits

An independent model tester of 0.6.0 left these leads. This is what became of each.

| lead | result |
| --- | --- |
| Aliases of a long scalar exhaust the heap | Fixed: a file may have 100,000,000 characters with its aliases expanded (`MeshFileTest.inputPastALimitIsRefused`). |
| `unfinished-run.json` names a cluster | A relative path, and one inside the directory, are refused (`ReceivedDirectoryTest.clusterInsideTheDirectoryIsNotOpened`). So is [any cluster that the reader has not used](bugs/received-directory-names-a-cluster.md). |
| A link as `parts/NAME` | [Fixed](bugs/links-lead-out-of-directory.md). |
| External entities in a part's `junit.xml` | Refuted. With an entity in each part's file, `report` on the campaign and on a part left the named file out of the combined one. It reads only files that it has just written. |
| `failing-sets.bin` and `result.json` have no size limit | `result.json` is [read as a stream](bugs/links-lead-out-of-directory.md). A replaced `failing-sets.bin` that expands to 500 MB was refused for its checksum in 0.7 s. With a matching checksum, it would end the reader with the message on its heap, as an honest answer of that size does. No limit tells the two apart. |
| A secret at the start of a Redis key | [Fixed](bugs/secret-split-before-mask.md). |
| Control characters in the summary of parts, and in `replay` | Both pass `sanitizeText` (`ReceivedDirectoryTest.replayPrintsNoControlCharacterOfARequest`). |
| A `Leave` without a worker name | Fixed (`LeaveRequestTest`). |
| `cluster init --workers 1001` | Refuted as a bug. The enforced limit is 10,000 slots, and 1,000 workers is the size that was tested. |
| The dashboard's 200 campaigns count parts | Fixed, since it [lists groups](bugs/dashboard-shows-one-part-as-campaign.md). |
| Secrets through gRPC and SQL | Tried since, and fixed: [gRPC](bugs/secret-split-before-mask.md), [SQL](bugs/sql-value-leaks-after-false-comment.md), [escapes](bugs/secret-with-html-or-sql-escapes.md). |
| Secrets through WebSockets, and in a cluster's files | Refuted. A service put a secret into a WebSocket's path and messages, its log and its response. No file of the cluster, with its history, or of the output directory held the plain value. |
| Credentials in `init --from` | [Fixed](bugs/compose-import-copies-secret.md). |
| The pages in a browser | [Checked](nightly-checks.md). |
| The limits of an answer, a run, a stage and `copies` | Refuted. An answer with 70 levels or a string of 1,048,577 characters, and 33 copies, give exit code 2. A run of over 1,000,000 spans and a stage of 2,001 children give `limit-exceeded`, and one of 2,000 is searched. |
| The limits of running campaigns, of the heap and of a response | `EndRecordTest`, `SizeLimitTest` and `HttpSetupIT` have them. A definition of 64 MiB and a run of 10,000 calls on real services were not tried. |
