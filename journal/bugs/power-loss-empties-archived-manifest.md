# A power loss emptied the archived manifest

- **Found by** an independent model tester.
- **Symptom:** `earlier-1/campaign.json` had 0 bytes.
- **Cause:** The copy was never synced. `ProvisionalCampaign.discardState` had the like mistake: it deleted after an unsynced rename.
- **Fix:** Both go through `SyncedFiles`.
- **Test:** `ArchiveSyncIT`.
- **Cost:** Two syncs.
