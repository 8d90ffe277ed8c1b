# A campaign resumed over a changed data file

Found by an independent model tester.

**How it showed.** After `topology.json` in `python3 simulator.py topology.json` had changed, `run` reused the old passes and printed PASS.

**Cause.** Only named files with the suffix of code or configuration were pinned, and a name ended at a space or at a character outside
ASCII.

**Fix.** Every named file belongs to the build, in [one check of the build](../one-build.md).

**Test.** `ChangingTargetTest.aCampaignResumesOnlyOverAnUnchangedDataFile` and `aNamedFileThatChangesDuringTheCampaignPreventsItsVerdict`.

**Cost.** A named file that exists before the start, and that the target first writes after its first answer, ends the campaign. The message
gives the remedy.
