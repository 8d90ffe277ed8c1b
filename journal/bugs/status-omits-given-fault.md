# `status`, `wait` and the dashboard left out the given fault

- **Found by:** an independent model tester of 0.6.0.
- **Symptom:** The printed set passed under `inject`.
- **Cause:** The log's experiments lack the given fault, and only the export added it.
- **Fix:** A status carries the given faults, and `CampaignClient.decodeFindings` adds them.
- **Test:** `ClusterGroupsIT`.
