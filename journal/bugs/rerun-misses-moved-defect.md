# An unchanged defect passed if its rerun missed its faults

- **Found by:** a model, by reading the code.
- **Symptom:** More replicas moved the routing. The finding was `unknown`, with exit code 0. On real services, a removed call gave 3 on every night.
- **Cause:** One run cannot tell a moved defect from a removed one.
- **Fix:** A [search](../baseline-reruns.md) of its seed, request and size.
- **Test:** `EarlierFindingsTest.rerunThatMissesItsFaultsResolvesNothingForAnUnsampledRequest`, `EntryServicesIT.rerunWhoseCallWasRemovedFailsNoBuild`, `ClusterRerunIT`.
- **Cost:** One search of up to an hour for each such scope. It can report other defects of that size.
