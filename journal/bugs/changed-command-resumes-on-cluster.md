# A command without a version resumed on a cluster after its code had changed

Found by an independent model tester.

**How it showed.** The verdict `no-bug` came from five results of the old code and two of the new.

**Cause.** Only the embedded mode compared files.

**Fix.** Reports carry the checksums of [one check of the build](../one-build.md), and the log pins them. An ended campaign without a
version is not resumed.

**Test.** `ClusterBuildsIT.aCampaignWithoutAVersionDoesNotResume` and `aCampaignWithAVersionResumesOnlyOverUnchangedFiles`.

**Cost.** A name and a checksum for each named file in every report. Workers whose named files differ end the campaign as `mixed-versions`.
