# An upgrade deleted the experiments of a registered mesh

- **Found by:** an independent model tester.
- **How it showed:** `experiment_count` of a running campaign fell from 157 to 0.
- **Cause:** the results of real services under 0.1.0 have neither notes nor a version, like those of a mesh, so all such results of a
  registered target were deleted.
- **Fix:** they stay counted, and the new search trusts none of them: each one that it needs runs again.
- **Test:** `LogUpgradeTest.aRegisteredTargetWithoutAVersionKeepsItsExperimentsAndRepeatsAllOfThem`, and campaign 6 of
  `StoredCoordinatorIT`.
- **Cost:** a whole-run search of a registered mesh repeats its passes. The experiments of registered services under 0.1.0 stay in the
  count.
