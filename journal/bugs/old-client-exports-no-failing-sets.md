# An earlier client wrote a complete result without failing sets

- **Found by:** an independent model tester.
- **How it showed:** after `run --cluster` with a 0.2.0 client, `fault-sets` printed none of 62 sets.
- **Cause:** nothing compared the releases of client and cluster, and Protocol Buffers ignores unknown fields.
- **Fix:** `ReleaseCheck`: a coordinator refuses calls about campaigns without its format version in a header, and a client reads the
  cluster's format version before its first such call.
- **Test:** `ClientChecksIT.aClientWithoutAFormatVersionMayOnlyInspectTheCluster`.
- **Cost:** clients must be upgraded with their cluster, and make one more call.
