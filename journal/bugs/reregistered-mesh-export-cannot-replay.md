# Findings did not replay after a newer mesh got the name

- **Found by** an independent model tester.
- **Symptom:** `replay` exited with 2 and asked for a command.
- **Cause:** The cluster logs only the digest, and a registration overwrote the text.
- **Fix:** `register-target` keeps a copy of each version in `targets/versions`. Putting the mesh into the campaign would have changed the identity of stored campaigns.
- **Test:** `ClusterCampaignIT.findingsOfARegisteredMeshReplayAfterANewerOneHasItsName`.
- **Cost:** The copies are never deleted.
